# After a survivor's recovery, `ban remove --account` lifted nothing

**Found by** an independent model tester of the fix of bug 211, which caused it.

**How it showed.** The command exited with 0, and the account's machines stayed banned.

**Cause.** Cell 0 repeated each ban that the survivor lacked as a machine's own.

**Fix.** A cell reports which of its bans are an account's, and they are repeated as such.

**Cost.** One index in cell 0 for each such ban.

**Tests.** `test_lost_ban_of_an_account_is_repeated_as_one`.
