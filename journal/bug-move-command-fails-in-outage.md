# `account move` reported failure for a move that completed

**Found by** an independent model tester of the operator's tools.

**How it showed.** Cell 0 had no quorum for over 10 s while the command waited. It exited with 1, which stands for a cancelled move, and the accounts then moved.

**Cause.** The queries that wait for the outcome had the 10 s timeout of any admin command.

**Fix.** Once the ledger has accepted the moves, the command logs each timeout and waits on.

**Cost.** It waits for as long as cell 0 is down, unless it is interrupted.

**Test.** `test_command_outlasts_an_outage_of_cell_0` in tests/unit/admin/test_redirected_moves.py.
