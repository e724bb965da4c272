# A checkpoint in a typed `memoryview` could not be restored

**Found by** an independent model tester of the learner's client.

**How it showed.** `TrainerState(weights, float32_array.data)` committed and replaced the previous checkpoint. Every later `open_session`
raised `ValueError`.

**Cause.** `store_file` took the view's length and slices in elements. The chunks held every byte, but the index had the wrong sizes.

**Fix.** The publisher copies a view to bytes first, which costs one copy. A checkpoint is restored by joining its chunks, without the
index's sizes, so those that 0.5.0 stored in this way can be read too.

**Tests.** tests/integration/learner/test_checkpoint_buffers.py.
