# The public search listed imported accounts that never joined

**Found by** an independent model tester of the dashboard.

**How it showed.** A search for one letter, without a token, gave 60 imported email addresses.

**Cause.** The index had every account.

**Fix.** It has only accounts with a machine.

**Cost.** None.

**Tests.** `test_imported_account_cannot_be_found_before_it_joins`.
