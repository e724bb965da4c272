# A replayed step could omit sealed batches

**Found by** an independent model tester of [the fix for a trainer's own batching](bug-004-own-batching-skips-sealed-batches.md).

**How it showed.** A trainer that accumulates gradients over two steps restarted, and its clock ended the replayed step after two of four batches. Nothing
refused that, so its next checkpoint lacked 8 of 32 consumed samples.

**Cause.** A replayed step was checked only by the hash of its weights, which need not depend on its batches.

**Fix.** `publish_version` checks delivery in a replay too. A rank keeps a published step's list of batches, because the ledger drops it once rank 0 commits a later checkpoint.

**Test.** `test_replayed_step_is_not_published_without_one_of_its_batches` in tests/integration/learner/test_own_batching.py.
