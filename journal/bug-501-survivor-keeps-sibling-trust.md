# After `--from-survivor`, a lost banned machine's account kept its trust

**Found by** an independent model reader of the manual and of [211](bug-211-lost-cell-loses-bans.md).

**How it showed.** The survivor of a cell other than 0 lacked a machine's enrollment and its ban. After the recovery, the account's other machines were not on probation until that machine returned.

**Cause.** The root had a banned machine's key, and not its account.

**Fix.** A cell reports the account with the key. For each ban that the survivor lacks, the recovery puts the account on probation and clears its imported reputation, also in cell 0,
from which new machines and repeated moves take theirs. Other accounts keep their trust.

**Cost.** The root stores an account name for each ban.

**Not covered.** A ban that 0.7.0 reported has no account at the root. That matters only for a survivor from before the upgrade.

**Tests.** `test_ban_that_a_survivor_lacks_puts_the_account_on_probation` and `test_repeated_move_brings_no_trust_that_a_lost_ban_has_ended` in tests/unit/exchange/test_pending_bans.py.
On the real programs, with a survivor that was down during the enrollment, the sibling kept its trust at `a39effcb`, and is now on probation.
