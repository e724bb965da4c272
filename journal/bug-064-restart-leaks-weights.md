# Each restart inside a worker leaked its weights

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** A worker that restarted for `--max-memory-mb` or a new run grew to three times its cap, and
exited with code 2.

**Cause.** The previous `Worker` is in reference cycles that hold its weights. The next measurement counted
that copy and caused another restart.

**Fix.** The restart loop drops its references and collects garbage. A reading above the cap is repeated
after a collection. The pause policy now outlives a restart, so a pause for `--max-owner-load` does too.

**Cost.** One garbage collection per restart, and per reading above the cap.

**Test.** `test_previous_worker_is_freed_before_the_next_one_runs` in
`tests/unit/worker/test_worker_restarts.py`.
