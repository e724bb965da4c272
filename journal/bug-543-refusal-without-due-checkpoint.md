# A publication was refused although no checkpoint was due

**Found by** an independent model tester of the fix of [bug 511](bug-511-lost-uploads-fill-the-limit.md), which caused it.

**How it showed.** With 2 MB of weights, deltas of 0.24 MB, `max_context_lag = 12` and a limit of 16 MB, a trainer crashed during the base upload of version 16. It asked `is_checkpoint_due()` before every version, and version 69 was still refused for lack of a checkpoint. Nothing was lost.

**Cause.** A checkpoint was due only if it would release something. While step deltas filled the limit, the old checkpoint's route was part of the window's, and the steps had no samples, so it released nothing. The recovery inside `publish_version` then stored a base of the window's oldest version. That left the old snapshot and its deltas to the checkpoint alone, after the trainer had asked.

**Fix.** A checkpoint is also due if the last one is older than the version window and the next version leaves no spare space. That holds before every recovery, which starts only at 90% of the limit, and also covers a slow background upload that ends between the question and the publication.

On separate processes, the tester's case now reaches version 100 with a correct export. The tester's 30 random cases in one process have no refusal for a trainer that asks.

**Cost.** At most one more checkpoint in `max_context_lag` + 4 versions, and only while the limit is full. The tester's case took three in 100 versions.

**Test.** `test_a_checkpoint_is_due_before_the_recovery_from_lost_uploads` in tests/unit/learner/test_slow_uploads.py.
