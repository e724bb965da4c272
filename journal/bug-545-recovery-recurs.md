# After one lost upload, training paused for a recovery again and again

**Found by** an independent model tester of the fix of [bug 511](bug-511-lost-uploads-fill-the-limit.md), which caused it.

**How it showed.** With `max_context_lag = 12` and a limit near the documented size, one crash during a base upload made `publish_version` download and upload the model every 26 versions from then on. Nothing was lost.

**Cause.** A late base was stored only if twice the window's step deltas fitted, which the documented size does not allow for. A recovery stores a base of the window's oldest version. With a window of 16 versions or more, the next base is then late at once, so it was skipped too.

**Fix.** The margin beyond the window's deltas is the number of versions by which the base is late, and at most the window's. A base that is one version late is thus checked almost as a punctual one, and a very late one as before.

In 24 random cases in one process, with 1 to 8 crashes in 130 versions, the recoveries fell from 86 to 11, and no case had more than one. In 23 more with deltas of varying size, the same seven failed under both rules, all at 85% of the documented size.

**Cost.** A limit so far below the documented size that it stops a run without faults could carry a run by repeated recoveries after a crash. Such a run may now be refused too, with the size that it needs.

**Test.** `test_publications_need_at_most_one_recovery_after_lost_uploads` in tests/unit/learner/test_slow_uploads.py.
