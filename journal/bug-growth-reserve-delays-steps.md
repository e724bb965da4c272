# The reserve for the growth of checkpoint 0 delayed every step

**Found by** an independent model tester of storage. No release has the bug.

**How it showed.** With a limit of 300 MB and a 33 MB checkpoint in every 50th version, a trainer that counts its own samples waited 45 s in each step instead of 2 s or less.
`is_checkpoint_due()` stayed false, although a checkpoint would have ended the wait.

**Cause.** Admission [reserves the growth twice](bug-no-space-for-next-checkpoint.md), and `is_checkpoint_due` counted it once. With no free space, such a trainer gets samples only once its step is overdue.

**Fix.** `is_checkpoint_due` counts the whole reserve. A waiting trainer gets its claim at once while one grown checkpoint still fits, since that checkpoint releases those samples.
The steps now take 7.6 s and 0.4 s.

**Cost.** A trainer that asks may store its first checkpoint earlier. One that uses `stream_batches` and never asks still gets minimal steps until its first checkpoint,
if the limit is under ten times checkpoint 0. The ledger cannot know that checkpoint's size, and a smaller reserve [filled the disk](bug-no-space-for-next-checkpoint.md).
`test_steps_before_the_first_checkpoint_exceed_the_minimum` is expected to fail.

**Tests.** `test_checkpoint_is_due_if_the_growth_reserve_stops_leases`, `test_waiting_trainer_gets_samples_at_once_while_one_grown_checkpoint_fits`,
and tests/reproductions/operator/growth_reserve_delays_steps.py.
