# A distant cell supplied nothing, and was often shown as ok

**Found by** an independent model tester, as a lead.

**How it showed.** With 0.8 s of latency each way around cell 1, the learner took none of its samples in 80 s, while 1,121 expired. Status gave no problem for it in 6 of 10 polls.
With that latency only between the cells, it supplied samples.

| Cause | Fix |
|---|---|
| A probe resets a slow store's mean latency, from which a call's timeout follows. With three slow stores, reads expired after 1 s, before their replies, and took up to 5.9 s. The learner gives up after 4 s | The timeout also follows the latency of earlier reads, which no probe resets |
| After 1 s, a read asks the ledger whether its samples are still live. It waited for that answer, which needs cell 0 too, even once it had finished | The read and the question run concurrently |
| The cell waited a full second between two round trips, so its reports were over 4 s apart, and it counted as silent | The report's round trip counts toward the second |
| Status named a cell for only 4 s after each time that the learner gave up | It does so for 60 s more, while the cell has verified samples and none was sealed in this step or the last |

The cell then supplied 956 samples in ten polls. The second fix alone gave 0 in one run, and a few batches in another.
A cell that the learner [leaves out by design](bug-slow-cell-stalls-training.md) was named in 10 of 10 polls, in 2 of them by the new rule.

**Cost.** After slow reads, a call to a hung store expires later; reads still go to another store as early as before. A cell that has recovered is named until one of its samples is sealed.
Round trips of over 2 s exceed the ledger client's silence timeout, so such a cell counts as cut off.

**Tests.** `test_probe_does_not_shorten_the_timeout_of_a_distant_store`, `test_finished_read_does_not_wait_for_a_slow_ledger`, `test_round_trip_of_a_report_counts_toward_the_interval`,
`test_slow_cell_is_named_between_the_learners_attempts`, and tests/reproductions/cells/distant_cell_supplies_nothing.py.
