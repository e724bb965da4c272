# `ban remove` succeeded before a forwarded ban arrived

**Found by** an independent model tester of the fixes to bans.

**How it showed.** A moved machine had a lifted ban, and its cell was cut off from cell 0. `ban add` and `ban remove` of its old ID both exited with 0. The machine was banned once the link returned.

**Cause.** `ban remove` took the last ban in the machine's cell, and ignored one that cell 0 was still forwarding.

**Fix.** It first waits until cell 0 has the cell's confirmation of each forwarded ban of the machine. After 5 s it exits with 1, and has changed nothing.

**Cost.** One more query to cell 0 for a machine in another cell.

**Test.** `test_removal_does_not_overtake_a_forwarded_ban` in tests/unit/exchange/test_lost_account_bans.py.
