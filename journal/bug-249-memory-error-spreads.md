# A replica's memory error is served, and copied to the leader's disk (open)

**Found by** an independent model tester of the documents' caveats.

**How it showed.** With 150,000 accounts, one flipped bit in the leader was still served after 100 s. One in a follower was in the leader's next snapshot in 3 of 4 runs.

**Cause.** A checksum covers 32 records of a table in eight rounds, and a leader copies a follower's snapshot on that evidence.

**Open.** No fix was built. Comparing whole snapshots needs common snapshot indexes and a canonical encoding: equal states encode differently today, since a snapshot turns some integers into floats.
Letting the leader fork for its own snapshots would stop the spread, but brings back the pauses of [step-end.md](step-end.md), and detects nothing.

**Tests.** The expected failure in tests/unit/consensus/test_large_state_divergence.py.
