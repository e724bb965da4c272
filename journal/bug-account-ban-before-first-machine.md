# An account without a machine could not be banned

**Found by** an independent model tester of the operator's commands.

**How it showed.** After a restore, repeating `ban add --account` failed with "there is no account", since its machine had enrolled after the backup. Once the
invites were resumed, that machine enrolled again.

**Cause.** An invite creates no record of its account, and the ban needed one.

**Fix.** From rules version 5, the ban creates the record if an invite names the account. A mistyped name is still refused.

**Test.** `test_account_that_has_only_an_invite_can_be_banned` in tests/unit/exchange/test_overlapping_bans.py.
