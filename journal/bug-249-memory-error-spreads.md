# A replica's memory error is served, and copied to the leader's disk (partly open)

**Found by** an independent model tester of the documents' caveats.

**How it showed.** With 150,000 accounts, one flipped bit in the leader was still served after 100 s. One in a follower was in the leader's next snapshot in 3 of 4 runs.

**Cause.** A checksum covered 32 records of a table in eight rounds, so a pass over a large state took days. And a leader copies a follower's snapshot after one matching checksum.

**Fix.** Checksums now pass over every record within minutes ([state-checksums.md](state-checksums.md)). In the tester's script, the leader with the flipped bit is `diverged` before it is asked.
A leader that sees a diverged peer replaces a snapshot that it has copied. It costs 0.8% of an applier's core with a large state.

**Open.** A wrong record is served until its window is compared, and a follower's can be copied in that time. If the leader also restarts from that copy before the follower has diverged, the two outvote the sound node.

| To close that | Why it was not built |
|---|---|
| Copy only a snapshot after which a whole pass has matched | A pass takes four minutes at 40,000 workers, and a follower replaces its snapshot every 50 s |
| Both followers fork at one index, and compare digests | Both then lag at the same time, and with one node down nothing is confirmed. Equal states also encode differently |
| The leader forks for its own snapshots | 2 s of page faults for each, on the applier that bounds the cell ([step-end.md](step-end.md)) |

**Tests.** tests/unit/consensus/test_large_state_divergence.py, with the open part as an expected failure; test_checksums.py; `test_leader_replaces_a_copied_snapshot_once_a_peer_has_diverged`.
