# After `--from-survivor`, a lost banned machine's account keeps its trust (open)

**Found by** an independent model reader of the manual and of [211](bug-211-lost-cell-loses-bans.md).

**How it shows.** The survivor of a cell other than 0 lacks a machine's enrollment and its ban. After the recovery, the account's other machines are not on probation until that machine returns.
If the survivor lacks only the ban, they are. So far only a unit test has shown this.

**Cause.** The root has a banned machine's key, and not its account.

**Not fixed.** No fix was built. The rule of `cell abandon`, which distrusts every account of the cell, would here erase the earned trust of a whole running cell for one new machine's ban.
An exact fix reports the account with the key, and keeps it in the root's state.

**Test.** `test_ban_that_a_survivor_lacks_puts_the_account_on_probation` in tests/unit/exchange/test_pending_bans.py. The case with the lost enrollment is expected to fail.
