# Lost base uploads ended training at `disk_limit_mb`

**Found by** an independent model tester of the fix of [bug 505](bug-505-slow-upload-ends-training.md). The code before that fix had it too.

**How it showed.** Sessions of one version each ended before their base uploads did. With an 8 MB model and a limit of 45 MB, version 46 was refused at every restart. Long sessions had no refusal. Nothing was lost.

**Cause.** After the refusal the learner stored a base of the latest version. The version window still needed the old base and all its deltas, and moves only with a publication.

**Fix.** After a refusal, the learner downloads the window's oldest version and stores a base of it, if its route has a whole snapshot interval of step deltas. The ledger releases the old route only when that base is committed.

That base takes the space that is reserved for one upload. A late base of a newer version could have taken it, a few versions before the refusal. So a base or merged delta that is overdue is stored only if the window's step deltas still fit, with a [margin](bug-545-recovery-recurs.md) of up to as many again. With the window's deltas alone, 6 of 12 cases of the test still failed.

On separate processes, the tester's case now reaches version 75 with a correct export. The code before the fix stopped at 45 in the same run.

**Cost.** Such a refusal pauses training for one download and one upload of the model, with one more copy in the learner's memory. An overdue upload takes one or two more ledger commands.

**Test.** The last test of `tests/unit/learner/test_slow_uploads.py`.
