# Withholding, floods, refused payloads and the group comparison have gaps

**Open.** Found by a model reader of the journal.

**How it showed.** By reading. A worker that lets leases age out is paused only above 75%. Many addresses can delay handshakes. A worker can store one refused payload for each lease, gateway process and minute. The group comparison misses a lone early switch, and noisy workers raise its tolerance. A compromised gateway can get a worker banned.

**Cause.** Each defence was traded against honest workers' throughput; the threat model has the figures.

**Fix to try.** Measure a withholder that ages out, prefer addresses with a known key, count refused bytes against the worker, and audit samples that cannot be compared at a higher rate.

**Expected failures.** `tests/unit/learner/test_group_comparison_gaps.py`, which 0.7.0 had deleted. The other parts have no test yet.
