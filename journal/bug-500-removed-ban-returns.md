# A removed ban returns after `cell abandon` (open)

**Found by** an independent model reader of the manual, which stated it as a limit.

**How it shows.** A machine outside cell 0 is banned, and `ban remove` succeeds. Its cell is lost and abandoned. The machine enrolls again and is banned. So far only a unit test has shown this.

**Cause.** A cell reports each ban's key to the root once, by ban index. It reports no later removal.

**Not fixed.** No fix was built. The report needs a second sequence, of removals, with its own count at the root, and restores and survivors must rebuild it.
An error there would lose a ban ([211](bug-211-lost-cell-loses-bans.md)), whereas another `ban remove` corrects this one.

**Test.** `test_removed_ban_is_not_repeated_after_the_cell_is_abandoned` in tests/unit/exchange/test_pending_bans.py, expected to fail.
