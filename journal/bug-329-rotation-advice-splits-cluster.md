# With one host down, obeying the rotation's error stopped the cluster

**Found by** an independent model tester of the operator's tools.

**How it showed.** The copy failed at a host that was down, so the operator repeated the line. The fourth `rotate` said to run `retire`, after which the later hosts shared no secret with the ledger.

**Cause.** That error, and the one of `prepare-root`, omitted the condition of `retire`.

**Fix.** Both say to finish the copy first, and what `retire` does otherwise. The documented copy goes on past a host that is down. `retire` cannot check the hosts, since it does not reach them.

**Cost.** None.

**Tests.** Two tests of tests/unit/cluster/test_rotation.py match the advice.

**Still open.** `test_retire_locks_out_no_host_that_missed_the_rotation` is expected to fail. A check needs every host to report its credentials to the ledger.
