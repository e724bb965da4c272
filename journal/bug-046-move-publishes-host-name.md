# A move published the host names of volunteers from 0.4.0

**Found by** two independent model testers, of cells and of recovery.

**How it showed.** The public leaderboard showed `volunteer#0` before `account move`, and the machine's host name after it.

**Cause.** The new cell marks every enrollment's name as chosen, and the merge of accounts used that cell's record.

**Fix.** The merge takes the flag from cell 0's record, which stays after a move. That also covers the accounts that 0.5.0 has moved.

**Test.** `test_move_keeps_a_host_name_private` in tests/unit/exchange/test_moved_machines.py.
