# A worker forgot Ctrl-C if a new run appeared

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** After SIGINT, a worker that was waiting to send samples joined a new run and kept working.

**Cause.** Only the current `Worker` recorded the signal, and the restart loop built another.

**Fix.** The signal handlers cover the whole loop, which starts no `Worker` after a signal.

**Cost.** None.

**Test.** `test_signal_is_kept_across_a_run_change` in `tests/unit/worker/test_worker_restarts.py`.
