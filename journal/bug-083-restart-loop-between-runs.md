# A worker reloaded its policy in a loop between two runs

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** While its cell served an older run than cell 0, a worker loaded its policy over 20 times in 45 s.

**Cause.** Each change of run restarted the `Worker` with no delay.

**Fix.** Restarts back off from 1 s to 60 s. The worker still reloads its policy at each attempt.

**Cost.** A worker joins a new run up to 1 s later, or up to 60 s later after repeated changes. It publishes
no status during the delay.

**Test.** `test_each_run_change_waits_for_the_backoff_delay` in `tests/unit/worker/test_worker_restarts.py`.
