# The trainer got a reward that two hosts had corrected, and then could not restart

**Found by** an independent model tester of recorded histories. It is a regression of the fix of bug 485.

**How it showed.** With a scorer that sometimes fails a correct answer, 5 of 518 samples were trained on with reward 1 while the ledger had 0. The restarted trainer replayed them with 0, so every launch was refused.

**Cause.** Reading ahead had claimed the sample with its first reward. The correction ended that claim only in the ledger. After a later claim, the seal of the first one was accepted, and the learner kept the record that it held.

**Fix.** The one place that records a score marks the group if the sample had a score already. The seal of such a group returns its members' rewards, statuses and components, and the learner puts them into its records. A batch then has what its replay will have, whichever claim was sealed and whatever caused the second score.

In the tester's case, 0 of 1,905 samples in three runs now had another reward, and each restart passed. The code before the fix gave 6 of 550 on the same cores.

**Cost.** One more field in a group and in a batch. Other groups are still sealed without visiting their samples.

**Test.** `tests/unit/learner/test_corrected_scores.py`.
