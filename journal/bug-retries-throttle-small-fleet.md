# Retries of faulty tasks throttled a fleet's only worker

**Partly fixed.**

**Found by** the model developer, after tests/integration/worker/test_refused_prompts.py had twice timed out. Those runs' logs were lost, so this is their probable cause.

**How it showed.** In the state machine, with one worker, groups of 4 and a quarter of the problems faulty, about 44 of 200 runs had a step of 200 s or more.
0.5.0 stalls too.

**Cause.** Reopened tasks go first, so the worker got its own failed tasks back. Each retry counted as a loss, which made it unreliable. Its failures then used up only
an eighth of an attempt, so it got nothing but faulty tasks, and each doubled its pause.

**Fix.** An account's repeated failure of one task counts against it only if a sample later wins that task. Such steps then occurred in 0 of 400 runs with
groups of 2, in 1 of 400 with groups of 4, in 2 of 400 with groups of 8, and in 6 of 200 with groups of 16.

**Test.** `test_only_worker_is_not_throttled_for_retries_of_one_faulty_task` in tests/unit/exchange/test_uncooperative_holders.py.
