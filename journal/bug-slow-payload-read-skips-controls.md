# A slow read of payloads let a faulty verifier skip its controls

**Found by** a model developer, in a rerun of tests/reproductions/verifiers/slow_link_skips_controls.py on shared cores.

**How it showed.** With 0.8 s of latency, a sole verifier whose scorer returned 0 banned one or two honest workers in 5 of 12 runs.

**Cause.** In the one failure that was traced, the read of the controls' payloads took over 3 s, which [counts as no controls](bug-controls-are-skipped.md).
That timeout is for sample records, which a cell that is cut off from the root cannot read. Payloads are in the cell's own stores.

**Fix.** A read of payloads that the ledger has not deleted has 10 s. None of 8 runs then banned a worker.

**Cost.** If no reachable store has such a payload, a ban waits 10 s instead of 3 s, and a sole verifier holds a slot meanwhile.

[A later fix](bug-slow-read-allows-ban.md) removed both timeouts.

**Test.** `test_controls_fail_despite_a_slow_link_or_unclaimed_scores` in tests/unit/verifier/test_controls.py.
