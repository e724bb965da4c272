# A changed `min_batch_samples` divided a replayed step in another way

**Found by** an independent model tester of the clients. 0.5.0 has it too.

**How it showed.** A step was begun with one rank, and published with three and no checkpoint. After a restart with `min_batch_samples` 8 instead of 16,
the ranks got 6, 5 and 5 samples instead of 8, 4 and 4, so the replay gave other weights and was refused.

**Cause.** Batches of another rank count are divided in whole groups or in single samples, and the current settings decided which.

**Fix.** A publication records that unit in those batches, under rules version 5. A step that 0.5.0 published is still divided by the current settings.

**Test.** `test_replay_divides_a_step_as_its_publisher_did` in `tests/integration/learner/test_replayed_calls.py`.
