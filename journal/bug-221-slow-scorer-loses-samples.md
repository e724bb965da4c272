# A slow scorer's samples were rejected after each start of a verifier

**Found by** an independent model tester of the documented caveats.

**How it showed.** With a scorer of 30 s, up to three acknowledged samples were rejected after each start, although a scorer has 60 s.

**Cause.** The [adaptive timeout](hung-scorers.md) starts at 3 s. Each expiry counted as an error, and three ended the check while the probe process still ran.

**Fix.** A timeout is provisional until the same sample has exceeded the full one in the probe. The ledger counts no provisional error toward an abstention.
The retry waits for the probe outside the slots, and its worker's later samples go on. `rollex ban verify` had the same 3 s, and now has the full timeout.

**Rejected.** Waiting before the first report: that report requests the audit which bans a forger whose payloads hang. Retrying through the ledger: each retry takes a slot for 3 s and restarts a process.

**Regression.** An independent model tester made 3% of the scores hang. The waiting rescores counted as a backlog, which stopped all leases. They no longer do.

**Cost.** A sample that hangs takes 60 s of the probe, one at a time, before it is rejected.

**Tests.** `test_sample_is_rejected_only_after_the_full_timeout` in tests/integration/verifier/test_hung_scorer.py, and `test_provisional_errors_are_no_abstention`.
