# A node with a hung disk was healthy

**Found by** an independent model tester who followed up other testers' leads.

**How it showed.** With one node's file system frozen, its `/health` gave 200 and `rollex status` showed nothing. Stopping another node, as the restart
procedure then allows, stopped the cluster.

**Cause.** Only a write that returned could set the replica's write error.

**Fix.** A log write that has taken over 5 s counts as that error until it returns.

**Left.** The store's health still ignores its own writes, which matters if it has a disk of its own.

**Cost.** A node that needs over 5 s to write a received snapshot is unhealthy meanwhile.

**Test.** `test_node_reports_a_disk_that_hangs` in tests/integration/replica/test_replicas.py.
