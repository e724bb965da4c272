# A lagging follower was chosen as the leader, and prolongs a failover (partly open)

**Found by** an independent model tester of the limits.

**How it showed.** A leader with a stalled applier handed over to a follower with 5,000 unapplied entries, for gaps of up to 25 s. After a leader's loss, such a follower stopped all acknowledgements for over 70 s.

**Cause.** A successor was ranked only by silence and index. And beyond 64 MiB of unapplied log, a follower withholds every fsync, even when the quorum needs it.

**Fix.** A follower's replies carry its applier's lag, and a leader prefers one that lags by under 1 s.

**Open.** The failover. Writing regardless of the backlog would keep the whole log in memory without bound, so it needs entries read back from disk, or an intake that slows before the limit.

**Tests.** `test_leader_with_a_stalled_applier_chooses_the_follower_that_is_current`, and the expected failure in tests/unit/consensus/test_backpressure.py.
