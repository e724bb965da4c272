# A worker's own sandboxes counted as the owner's load

**Found by** an independent model tester of the clients (tests/reproductions/worker/sandbox_time_pauses_worker.py).

**How it showed.** With `--max-owner-load` in a `python` run, a worker on an idle machine returned its leases and paused for a minute.

**Cause.** A process's CPU time passes to its parent only if that waits for it. Nothing waited for the program, so the worker's own total fell when a sandbox ended.

**Fix.** The tests' process kills the program and waits for it. After a timeout, the caller kills the innermost process first.

**Second cause.** The script still failed after that fix. The worker read the clock before it listed its processes, which can take seconds at the lowest priority, so its own share
was computed over another interval than the machine's. It now reads the clock afterwards (tests/unit/worker/test_pause_policy.py).

**Rejected.** Summing the increases of each process would miss the programs that run between two measurements.

**Cost.** The tests' process may signal the program, which still cannot send signals. A timeout takes 1 s longer if the tests themselves are running, and that program's time is not counted.

**Test.** `test_the_program_s_cpu_time_counts_toward_its_caller_s` in tests/unit/environments/test_sandbox.py.
