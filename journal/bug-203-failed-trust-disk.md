# A `--trust-disk` that failed stayed in force

**Found by** an independent model tester of the ledger.

**How it showed.** The command reached only a node with an old disk, and exited with 1. When another node started 19 s later, the two resumed and lost 923 of 1,497 samples.

**Cause.** The client sent the request before it knew that two nodes answer, and the node kept it until its process ended. A restored node did the same.

**Fix.** The client first collects statuses, and sends a permission only if two nodes answer. It names those nodes, whose replies stay required, and carries a deadline by the receiver's clock.
The node withdraws it after 10 s, or as soon as it turns out to have no effect.

**Cost.** The request's format changed. A restore that takes over 10 s to complete without the third node needs the command twice.

**Tests.** tests/unit/consensus/test_operator_permissions.py, and `test_failed_trust_disk_sends_no_permission`.
