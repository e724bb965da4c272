# Ban evidence filled `disk_limit_mb`

**Found by** an independent model tester who reproduced the known issues.

**How it showed.** Keys from an unlimited invite each forged one sample of the largest size. After 148 bans, leases stopped for good.

**Cause.** The payload behind each ban was kept for the whole run, with no limit. It also counted as sample records, which were
then reduced early.

**Fix.** Under `disk_limit_mb`, these payloads take at most a twentieth of it, and the oldest go first. They no longer
count as records. Ticks apply the limit, so it also covers the bans of 0.5.0.

**Cost.** `ban verify` cannot repeat a ban whose payload is deleted. The ban and its signed record stay.

**Test.** `test_payloads_of_ban_evidence_take_a_twentieth_of_the_limit` in tests/unit/exchange/test_disk_limit_progress.py.
