# `--trust-disk` had no effect if the third node answered a probe before it was lost

**Found by** an independent model tester of recovery.

**How it showed.** Node 2 has the newest log when all three boot, and is lost while the others copy its snapshot. After `--trust-disk` both still wait for it, until they restart.

**Cause.** `Recovery._peer_positions` never drops a peer, so `trust_disk` computes the same unreachable target.

**Fix.** A node drops the peer with the newest log if that peer has sent nothing for 3 s, and nothing since the command.
Of two peers with equal logs it now copies from one that answers; it used to wait for the first, also without `--trust-disk`.

**Rejected.** Clearing all positions in `trust_disk`: the two nodes would settle for each other's reply while the third is alive and sending the only whole log.

**Tests.** `test_trusted_nodes_resume_although_the_lost_node_had_answered` and the two tests after it, in tests/unit/consensus/test_trusted_disks.py.
