# With one rank, the torchrun example could commit a checkpoint of the wrong state

**Found by** reading the example while removing the copy from its parent class.

**How it showed.** In a test only. With `--nproc-per-node 1`, the checkpoint function wrote other tensors after the next update than before it. A write that outlasted the next step's passes would
thus have been committed with a valid digest and part of the next version. A restart would then have failed its replay, or with `allow_inexact_replay` applied that part twice. Release 0.6.0 had no deferred checkpoints.

**Cause.** The example took `DTensor.full_tensor()` for a copy. On a mesh of one device it returns the live tensor.

**Fix.** It clones the result on such a mesh.

**Test.** The client of tests/support/torchrun_resumes.py now calls each checkpoint function twice, at the publication and at the last moment at which it could still be running, and compares the digests.
That failed with one rank before the fix. It also fails if train_huggingface.py omits its `wait_for_checkpoint`.
