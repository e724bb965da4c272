# With full disks, status blamed the workers

**Found by** an independent model tester of storage, beside bug 73, and seen again when its script was rerun.

**How it showed.** All three stores refused every sample for lack of space. `rollex status` showed three healthy nodes, a quorum, and "the 202 online workers have delivered 52 of the
64 samples that a step needs". It also showed a quorum while no replica could write its log.

**Cause.** A store left a full disk out of its report, because a backup needs a healthy node. The quorum was judged by a query, which writes nothing.

**Fix.** A full store has a waiting reason of its own, which fails the node's health and which backups and exports tolerate. A quorum needs two replicas and two stores that can write.

**Cost.** A store shows as full only within 3 s of a refused write. A rolling restart that waits for health stops at a full node.

**Tests.** The last two in tests/integration/replica/test_store_disk_faults.py.
