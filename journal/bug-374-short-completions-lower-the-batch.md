# With short completions, a default `int8` worker lost most of its throughput

**Found by** an independent model tester of the fix of [263](bug-263-long-prompts-go-stale.md), which caused it.

**How it showed.** With a tiny model, prompts of 300 tokens, completions of 1 and a round trip of 100 ms, a worker delivered 106 samples a second, and 314 with `--batch-size=32`.

**Cause.** The limit for prompts compared only the engine's own times. A batch that took milliseconds fell to 1, and the worker then waited for its leases.

**Fix.** That limit allows at least as many prompts as the engine processes in half a second.

**Cost.** A sample can take up to half a second longer. The time is a constant, so a round trip near or above it still costs throughput.

**Tests.** `test_fast_prompts_keep_a_batch_that_outlasts_a_round_trip` in tests/unit/policies/int8/test_policy.py.
