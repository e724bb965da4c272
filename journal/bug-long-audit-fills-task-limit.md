# One long audit stalled a small fleet

**Found by** an independent model tester of histories.

**How it showed.** With seven workers and one verifier with idle slots, one audit of 40 s made a step of 3 s take 28 s. Status blamed the learner.

**Cause.** The audit holds its worker's later samples. Groups are spread over the workers, so soon every admitted group had a held member. They filled the
task limit, and without a step none of them expired.

**Fix.** Once an audit has run for over a step and four times the mean latency, the groups that it holds do not count toward the limit. Its worker gets no lease
while the cell is over the plain limit, since it would hold the new groups too. No worker gets fewer leases than before, apart from those. The longest step was then 4 s.

**Cost.** When the audit passes, the learner has more samples than it needs, and some expire.

**Tests.** tests/unit/exchange/test_long_audits.py, and tests/reproductions/verifiers/long_audit_stops_leases.py with `--keep-worker`.
