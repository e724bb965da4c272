# A burst of overdue checks crashed every replica, again at each restart

**Found by** an independent model tester who ran the history check for the release. 0.5.0 does not have it; the fix of [bug 51](bug-051-stalled-verifier-stops-training.md) introduced it.

**How it showed.** After a partition, the verifiers reported 112 overdue audits at once. All three replicas then raised `OverflowError` in the state's checksum. Earlier runs of the same trial had passed.

**Cause.** An overdue check had no assignment time, and counted as twice the timeout, which is eight times the mean latency. So each one multiplied the mean by 1.44, and an audit's `retained_until_ms`
exceeded 64 bits. A smaller burst only made the timeouts of checks far too long.

**Fix.** A verifier's record keeps the assignment time of its last check that became overdue. No latency exceeds the time since then.

**Cost.** Two integers for each verifier.

**Leads.** Another independent model tester read exchange/ and found no second unbounded number. It showed none of these on real processes:

- After a long stall of verifiers that keep polling, a burst of passes can raise the timeout to four times that stall, until about 170 more checks have passed.
- A check that 0.5.0 assigned has no assignment time, so its latency would be the ledger's age. The upgrade restarts verifiers under new IDs, so none reports such a check.
- A `min_audit_rate` above 0 and below 1e-307 overflows in `deduct_credit_at_stake`.

**Tests,** until [fixed leases](verifier-votes.md) replaced this timeout: tests/unit/exchange/test_check_latency.py, where the mean was 1.6e26 ms, and tests/reproductions/verifiers/overdue_audits_crash_replicas.py, which crashed in one of three runs.
partitions_raise_retention.py beside it ended all replicas before the fix, and passes after it.
