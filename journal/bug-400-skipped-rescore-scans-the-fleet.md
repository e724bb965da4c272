# One slow rescore made ticks visit every worker

**Found by** a developer who added a second verifier host and slow rescores to the state machine's benchmark. No release had it.

**How it showed.** With 40,000 workers, and one rescore in 2,000 timing out once, ticks took 52 µs a sample instead of 18, and a sample 142 µs instead of 107.
An offline verifier host has the same effect.

**Cause.** The [fix of 267](bug-267-offline-host-stops-training.md) compares a worker's share of skipped rescores with that of all online workers.
It counted every worker's samples in each scan of the delayed checks, for as long as any rescore was skipped.

**Fix.** Only workers with a skipped rescore are counted one by one. The workers of 256 sessions stand for the others, so smaller fleets get the same result as before.

**Rejected.** The cell's count of live samples needs no visit, but includes those of offline workers. They could deny replacements to the only online worker until a new version, which it alone can supply.

**Tests.** tests/unit/exchange/test_bounded_work.py, and `python -m benchmarks.state_machine record two-hosts LOG`.
