# `publish_version` discarded a checkpoint during a replay

**Found by** an independent model tester of clients and connectors.

**How it showed.** A trainer published four versions without a checkpoint, restarted, and passed one with the replayed version 4. The call
returned, and the next start got checkpoint 0. A trainer whose replay outlasted its job's time limit never advanced.

**Cause.** In a replayed step the call only compared the weights' hash. A checkpoint could commit only together with a new version.

**Fix.** The new command `AddCheckpoint` commits the checkpoint of a published version, and releases the batches that it covers. If that
version's weights are already deleted, the learner uploads a snapshot with it, so that the checkpoint can be exported and started from.

**Tests.** The two `test_checkpoint_of_a_replayed_version_...` tests in tests/integration/learner/test_replayed_calls.py.
