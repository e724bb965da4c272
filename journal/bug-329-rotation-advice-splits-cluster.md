# With one host down, obeying the rotation's error stopped the cluster

**Found by** an independent model tester of the operator's tools.

**How it showed.** The copy failed at a host that was down, so the operator repeated the line. The fourth `rotate` said to run `retire`, after which the later hosts shared no secret with the ledger.

**Cause.** That error, and the one of `prepare-root`, omitted the condition of `retire`.

**Fix.** Both say to finish the copy first, and what `retire` does otherwise. The documented copy goes on past a host that is down. 
And `retire` refuses while a running process lacks the newest secret. Every server connects to the ledger nodes, which the operator can reach. So each node asks its clients for another proof on their open connections, and names those that cannot give it.

**Cost.** `retire` waits up to 2 s for a paused client, and for the timeout of a silent node. A thief who is connected makes it need `--force`.

**Tests.** Two tests of tests/unit/cluster/test_rotation.py match the advice. `test_retire_waits_until_every_running_host_has_the_rotation` in tests/integration/cluster/test_credentials.py.

**Still open.** A stopped or paused host is not checked, and is locked out until it gets its copy. `test_retire_locks_out_no_host_that_missed_the_rotation` is expected to fail.
Refusing for each host that is silent was rejected: the ledger cannot tell the hosts of one role apart, a trainer has no admin port, and a stopped cluster could not finish a rotation.
