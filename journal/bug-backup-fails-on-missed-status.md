# A backup failed if its node was unready for a moment

**Found by** an intermittent failure of tests/integration/cluster/test_backup.py in CI.

**How it showed.** On a busy machine, `backup create` ended with "the node to copy lags or is not in the quorum", in a cluster with no fault. It lost nothing.

**Cause.** The backup waited 30 s for a node that lagged, but gave up at once on one that was still joining, was in an election, or took over a second to
answer one status request. The log of the failure does not show which of the three it was.

**Fix.** All of these get the same 30 s.

**Cost.** A backup of a node that is down takes 30 s to fail.

**Test.** tests/unit/admin/test_replica_copy.py.
