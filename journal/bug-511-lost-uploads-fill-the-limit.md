# Lost base uploads end training at `disk_limit_mb`

**Open.** Found by an independent model tester of the fix of [bug 505](bug-505-slow-upload-ends-training.md). The code before that fix has it too.

**How it showed.** Sessions of one version each ended before their base uploads did. With an 8 MB model and a limit of 45 MB, version 46 was refused at every restart, in 2 of 2 runs. Long sessions had no refusal. Nothing is lost.

**Cause.** After the refusal the learner stores a base of the latest version. The version window still needs the old base and all its deltas, and moves only with a publication.

**Fix to try.** Store a base of the window's oldest version instead. It has not been built.

**Expected failure.** The last test of `tests/unit/learner/test_slow_uploads.py`.
