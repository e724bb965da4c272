# `run new` reported a failure after it had ended the run

**Found by** an independent model tester of histories.

**How it showed.** With one delayed reply, the command exited with `other_run`, although it had ended the run.

**Cause.** The ledger compared the run ID of a repeated command before it looked for the stored result, and `EndRun` changes that ID.

**Fix.** For `EndRun`, the stored result comes first.

**Test.** `test_repeated_end_of_a_run_gets_the_stored_result` in tests/unit/exchange/test_restart_points.py.
