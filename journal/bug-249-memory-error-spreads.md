# A replica's memory error is served, and was copied to the leader's disk (partly open)

**Found by** an independent model tester of the documents' caveats.

**How it showed.** With 150,000 accounts, one flipped bit in the leader was still served after 100 s. One in a follower was in the leader's next snapshot in 3 of 4 runs.
A leader that restarted from that copy then outvoted the sound node, together with the faulty one.

**Cause.** A checksum covered 32 records of a table in eight rounds, so a pass over a large state took days. And a leader copied a follower's snapshot after one matching checksum, which covers one window.

**Fix.** Checksums pass over every record within minutes ([state-checksums.md](state-checksums.md)). And a leader stores only its own state, or bytes that both followers have produced.
It asks both for a snapshot at its last index, compares the digests of their chunks, and checks the chunks that it copies. If they differ, it forks.

An earlier attempt rejected this design for two reasons. Equal states could encode differently: the random histories already assert that they do not once a run exists, and a difference costs only a fork.
And both followers lag at once: no commit waits for a follower's applier, so that only starts the intake budget, and the leader now leaves this lag out of its ticks for five times the snapshot's duration.

| Rejected | Why |
|---|---|
| Copy only a snapshot after which a whole pass has matched | Windows are positions, which shift while tables change, so a pass can miss a record. The leader's log would also span two passes, over eight minutes at 40,000 workers |
| The leader forks for all its snapshots | 2 s of page faults for each, on the applier that bounds the cell ([step-end.md](step-end.md)) |
| The leader transfers leadership before each snapshot | The successor has just lost its huge pages, and may be a slower machine |

**Cost.** The checksums take 0.8% of an applier's core with a large state. If no copy succeeds, as while a follower is down or lags, the leader forks: at 32 MiB of log, or four times the snapshot's size if that is more.
A leader that fails just after a requested snapshot has a successor that lags by its fork. Neither was measured at 40,000 workers.

**Open.**

- A wrong record is served until its window is compared. A sampled check cannot end that: a bit can flip just after any comparison, so only a second node that computes each result before it is sent would. Followers run no queries and apply entries in batches of 100 ms, so that would add their lag to every reply, and stop all replies while they fork.
- A node that recovers, or skips entries, loads one peer's snapshot. Confirming that needs a fork of the leader at each skip, and cannot be had at all while the third node is down.

**Tests.** `test_wrong_record_of_a_follower_never_reaches_the_leaders_snapshot` and the others of tests/integration/replica/test_snapshot_copies.py; tests/unit/consensus/test_snapshot_copy_faults.py; test_checksums.py.
tests/unit/consensus/test_large_state_divergence.py has the open part as an expected failure.
