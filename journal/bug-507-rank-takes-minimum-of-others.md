# One rank took the samples that the others needed for their minimum

**Found by** a model reader of the manual's limits.

**How it showed.** With two ranks, no read-ahead, steps of 8 to 32 samples and 8 ready, the first rank sealed all 8, and the second waited. The next 4 samples ended its wait, so the step was late and nothing was lost. With read-ahead, the same happened in a first step if one rank asked first.

**Cause.** A claim was limited only by the rank's own maximum.

**Fix.** In a step without `duration_s`, a rank takes beyond its minimum and its buffer only its share of the samples that the other ranks do not lack. It learns what they lack from the step's committed batches, so the ledger's claims are unchanged. Reading ahead has the same limit. Expiring groups are exempt, since the step must take them, and a step of fixed length already paces its ranks.

On separate processes, with 1,622 or 2,318 samples ready and a minimum of 80, the second rank had waited in 2 of 2 runs. It now got its minimum in 3 of 3, with and without read-ahead, and with two cells at `max_lag = 0`.

A first form exempted a rank whose buffer had its minimum. The other rank's buffer can then still be empty, so it was dropped.

**Cost.** One query for each claim of a rank with a short buffer, until all have their minimum. `benchmarks.step_rate` with 12,000 workers and 4 ranks gave steps of 0.20 to 0.27 s, against 0.19 to 0.30 s before, and the same number of expired samples; one run each. A single rank is not affected.

**Test.** `tests/unit/learner/test_rank_starvation.py`.
