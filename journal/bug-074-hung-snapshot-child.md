# After its snapshot child hung, a node's log grew without bound

**Found by** an independent model tester who followed up other testers' leads.

**How it showed.** The applier's forked child was stopped. The node stayed healthy, took no further snapshot, and its log passed 40 MiB.

**Cause.** The replica read the child's pipe with no timeout, on the thread that also deletes old files.

**Fix.** The read ends after 10 s without a byte, and the snapshot is repeated. The timeout doubles each time, since a large state may need longer to encode.
The applier kills the earlier child before it forks the next.

**Test.** `test_stopped_snapshot_child_times_out_and_the_next_snapshot_replaces_it` in tests/integration/replica/test_appliers.py.
