# `rollex worker --data-dir B pause` paused another worker

**Found by** an independent model tester of the clients.

**How it showed.** With `ROLLEX_WORKER_DIR` set, `pause`, `resume` and `status` ignored a `--data-dir` before the subcommand.

**Cause.** The group passes its option on as the subcommand's default, and Click prefers an environment variable to a default.

**Fix.** Only the group reads the variable.

**Test.** tests/unit/worker/test_directory_option.py.
