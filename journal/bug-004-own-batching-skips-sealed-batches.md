# A trainer with its own batching lost its sealed batches at a restart

**Found by** an independent model tester of the learner's client.

**How it showed.** A trainer that used `claim_samples` and `seal_batch` was killed after two of a step's four seals. After the restart
it published the step without them, and `rollex export` listed 8 samples as trained on that never reached the weights.

**Cause.** Only `stream_batches` replayed. The ledger compares a rank's seal count with its own, but `open_session` copied that count
from the ledger whether or not the trainer read the batches. Leaving `stream_batches` early during a replay had the same effect, and so had
a cancellation that dropped a sealed batch between the client's thread and the trainer's.

**Fix.** `StepBatches` (learner/replay.py) records which sealed batches a call has returned. `claim_samples` offers the others first,
and `seal_batch` returns them unchanged, so a trainer written for 0.5.0 resumes with no change. `publish_version` is refused, on any rank,
while one is left. `read_sealed_batches` and `is_replaying` are documented. A refusal alone would have stopped such a trainer at every restart.

**Cost.** One more query for each claim and seal of a resumed step, until its batches are delivered.

**Tests.** tests/integration/learner/test_own_batching.py.
