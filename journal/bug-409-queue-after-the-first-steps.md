# Long samples left a capped learner idle, and then behind a queue

**Found by** a workload with groups of 16, long samples, and `min_batch_samples` far below the maximum.

**How it showed.** The first five steps took about the minimum while 4,000 acknowledged samples waited. The mean token lag was 3.6, against 2.9 in a model.

**Cause.** The first groups wait for their slowest members until their last fresh step, which they all reach together, and which cannot take them all. Meanwhile each short step raised the task limit,
although the samples had been delivered. That queue took over 15 steps to drain.

**Fix.** A step takes incomplete groups early if later steps have no room for them, and samples that began to wait during a step count as supply. [capped-start.md](capped-start.md) has the options and each gain.

**Cost.** The share of whole groups falls by up to 0.06 in such a run. The first steps stay short until one or two before the first groups expire, since their groups may yet complete.

**Tests.** `tests/unit/exchange/test_deadlines.py` and `test_samples_that_begin_to_wait_for_their_groups_are_no_shortfall`.
