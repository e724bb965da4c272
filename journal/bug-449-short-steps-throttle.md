# Short steps throttled honest workers, and closed their tasks

**Found by** the [search with and without a hostile key](liveness-search.md), which was at first narrowed to avoid it.

**How it showed.** With `max_lag` 0 or 1, a step can have its last seal before a running lease could be verified. Honest workers were throttled in seeds 4, 40, 91 and 112.
On real processes, 8 workers and steps of at least 8 samples had 4 tasks closed in 40 s at `max_lag = 0`, and 7 at 1. No worker was throttled there.

**Cause.** Every lease that was granted before its step's last seal was charged, however shortly before.

**Fix.** An age-out is charged only if its lease had a sample's usual time before that seal: the cell's mean, or for a revealed sample 1.5 times that, plus the hold and an audit's latency. The real runs now close no task.
A lease on old weights is not excused, since a withholder could choose them at any `max_lag`. Nor is a key with a rejection debt, which in seed 39 otherwise escaped its throttle.

An independent model tester then suggested that a fast worker could lease late and withhold at no cost. On the state machine it dropped half of its leases unthrottled. A worker that is faster than the cell's mean now gets proportionally less time, which throttles it.

**Rejected.** Charging only if a later lease was trained on (ba1b1c41). With samples of varying length it still throttled a worker in one of 48 seeds, and it spared some tasks that were too long from being closed.

**Cost.** At `max_lag` 0 or 1, a withholder that hides its speed with slow deliveries, or reveals a failure just after the seal, can still drop leases that it takes within that time of the seal. Bug [453](bug-453-hidden-speed.md) has its gain.

**Tests.** `test_age_out_is_charged_only_if_its_lease_had_the_usual_time` and `test_fast_worker_that_withholds_half_of_its_leases_is_throttled` in tests/unit/exchange/test_honest_losses.py, and `--check hostile-key`, which now allows no honest throttle in any round.
