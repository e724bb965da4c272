# An open step did not get the tasks that it lacked

**Found by** two independent model testers, of the source and of earlier leads.

**How it showed.** At `max_lag = 0`, the faster of two cells was killed. The other held 32 of 64 samples and told its workers `learner_busy` for good. At `max_lag = 1`, one held lease delayed the first step by two minutes.

**Cause.** A cell's task limit is its share of a step, and adapts when a step ends. Within a step it grew only above lag 0, only after the first step, and at a rate that one outage of the learner could make tiny.

**Fix.** With several cells the root sends each the open step's deficit, and no limit refuses tasks that an overdue step lacks. A late lease is reclaimed whenever admission has no spare group for the step, which now includes a first step whose limit is one batch.

**Rejected.** Adding tasks in the first step, as the report suggested. Its duration is unknown, so every new run would start with a queue that ages.

**Still open.** A tester of the fix stalled one worker that held 64 of the first step's leases, and that step took up to 92 s. Nothing tells such a worker from one with long samples before the first delivery.

**Cost.** Each cell may fill an overdue step alone, so up to one step's samples per cell can be surplus. At `max_lag = 0` they go stale.

**Tests.** `tests/unit/exchange/test_open_step_progress.py`.
