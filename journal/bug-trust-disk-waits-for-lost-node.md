# `--trust-disk` has no effect if the third node answered a probe before it was lost

**Open.**

**Found by** an independent model tester of recovery.

**How it showed.** Node 2 has the newest log when all three boot, and is lost while the others copy its snapshot. After `--trust-disk` both still wait for it, until they restart.

**Cause.** `Recovery._peer_positions` never drops a peer, so `trust_disk` computes the same unreachable target.

**Test.** `test_trusted_nodes_resume_although_the_lost_node_had_answered` in tests/unit/consensus/test_trusted_disks.py, expected to fail.
