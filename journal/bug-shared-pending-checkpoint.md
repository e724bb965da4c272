# A fenced example trainer could overwrite its successor's checkpoint

**Found by** an independent model tester of the learner's client, by reading. A model tester of clients and connectors then showed it
by pausing a real trainer.

**How it showed.** A trainer learns that it is fenced only at its next call, so it may still write a checkpoint. If that write fell
between the successor's write and its rename, the successor committed a digest that its file did not have, and deleted the last
good checkpoint. No resume was then possible.

**Cause.** Every trainer wrote to `pending` in the checkpoint directory. The final names were shared too, since they were digests:
a trainer could delete a file that another had just written with the same content, as version 0 of a new run has.

**Fix.** Each checkpoint has a random name, both while it is written and afterwards. A crash during the write leaves a `.pending`
file that nothing names, and that the next trainer no longer overwrites.

**Tests.** The two `test_fenced_trainer_...` tests in tests/integration/learner/test_example_resumes.py.
