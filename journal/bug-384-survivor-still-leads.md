# Recovery from a survivor failed if that node still took itself for the leader

**Found by** the test of a restore on machines that several cells share.

**How it showed.** Run within a second or so of the loss of two machines, `ledger recover --from-survivor` waited 30 s and failed with "the node to copy lags or is not in the quorum; back up another node". It changed nothing, and a repeat would work.

**Cause.** The command took a cell with a leader for a working one. A leader keeps its role until it has missed its followers for an election timeout.

**Fix.** While a node leads and none follows, the command waits for it to step down, for up to 10 s.

**Cost.** Those 10 s, for a working cell of which the operator's machine reaches only the leader.

**Test.** tests/unit/admin/test_forced_recovery.py.
