# A node with a hung disk was healthy

**Found by** an independent model tester who followed up other testers' leads.

**How it showed.** With one node's file system frozen, its `/health` gave 200 and `rollex status` showed nothing. Stopping another node, as the restart
procedure then allows, stopped the cluster.

**Cause.** Only a write that returned could set the replica's write error.

**Fix.** A log write that has taken over 5 s counts as that error until it returns.

**Second fix.** A store with a disk of its own still looked healthy. It now times its pack writes and its marker write in the same way, and reports a hung or failing one
in its `/health` and to its replica. A full disk is [reported too](bug-full-disks-blame-workers.md).

**Cost.** A node that needs over 5 s to write a received snapshot is unhealthy meanwhile.

**Test.** `test_node_reports_a_disk_that_hangs` in tests/integration/replica/test_replicas.py, and test_store_disk_faults.py beside it.
