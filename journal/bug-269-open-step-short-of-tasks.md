# An open step did not get the tasks that it lacked

**Found by** two independent model testers, of the source and of earlier leads.

**How it showed.** At `max_lag = 0`, the faster of two cells was killed. The other held 32 of 64 samples and told its workers `learner_busy` for good. At `max_lag = 1`, one held lease delayed the first step by two minutes.

**Cause.** A cell's task limit is its share of a step, and adapts when a step ends. Within a step it grew only above lag 0, only after the first step, and at a rate that one outage of the learner could make tiny.

**Fix.** With several cells the root sends each the open step's deficit, and no limit refuses tasks that an overdue step lacks. A late lease is reclaimed whenever admission has no spare group for the step, which now includes a first step whose limit is one batch.

**Rejected.** Adding tasks in the first step, as the report suggested. Its duration is unknown, so every new run would start with a queue that ages.

**A second find.** A tester of the fix stalled one worker that held 64 of the first step's leases, and that step took up to 92 s. On the state machine it took 308 s if all workers shared an account, at `max_lag = 4`.
A lease within its account's share was reclaimed only if the limit was one batch, and before the first delivery no lease could be told to be late.

- Such a lease is now reclaimed in any first step that lacks samples, after eight times a lease's mean duration. A demand reclaims all that it sees, since each then waits up to 10 s for its offer.
- From 3 s after the first lease until the first delivery, a session without a lease may open one group beyond the limit. Its sample gives that mean.

With samples of 2 s, the step now takes 24 to 45 s instead of 308 s. The probe does not reclaim a lease, which would charge a worker whose samples are only long.

**Cost.** Each cell may fill an overdue step alone, so up to one step's samples per cell can be surplus. At `max_lag = 0` they go stale. So may the probe's group.

**Tests.** `tests/unit/exchange/test_open_step_progress.py`.
