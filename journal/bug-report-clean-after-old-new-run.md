# `ban report` called a checkpoint clean after 0.5.0 had run `run new --from-version`

**Found by** an independent model tester of the admin commands.

**How it showed.** One worker supplied all samples of a run, and the next run began at its checkpoint. After the upgrade, that worker's report named a `last_clean_checkpoint`.
Conversely, the report withheld a clean checkpoint for samples of a run that was not an ancestor.

**Cause.** 0.5.0 discarded the workers' counts at a run's end. Nothing recorded which runs had started from scratch.

**Fix.** An account's count has always covered all runs. If it exceeds the sum of its workers' counts, `inherited_consumed_count` is null and no checkpoint is called clean.
The root lists the runs since the last start from scratch, and a worker whose last consumed sample is in none of them has a count of 0.

**Limits.** A count above 0 is an upper bound. Every machine of such an account is unknown, also one that enrolled later.

**Cost.** One run ID for each worker, and for each ancestor run.

**Test.** `test_report_counts_inherited_samples_or_calls_them_unknown` in tests/unit/exchange/test_restart_points.py. It replaces an expected failure that asked for the count which 0.5.0 has discarded.
