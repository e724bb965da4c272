# With cells, a suspicion after a prepare was ignored, or ended the trainer

**Found by** a model reading the code (the first), and by tests/history_check with two cells and no fault (the second).

**How it showed.** Both need a first mismatch between the prepare and the commit of a batch with another sample of that worker.

1. Outside cell 0, the root committed the batch, however long after the mismatch the commit came.
2. In cell 0, `seal_batch` raised "worker 29 was suspected after the prepare". That ended two trainers in a run with 20 bans. It was a regression from refusing that commit.

**Cause.** The root did not hear of other cells' suspicions. And it refused the batch's ID, so it also refused the empty batch with which a rank withdraws a commit.

**Fix.** A cell reports its prepared batches that have a suspected worker. The root refuses their commits from then on and tells the cell, which aborts them.
[As with a ban](bug-commit-overtakes-ban.md), the verifier's report returns only once the batch is decided, so no commit follows it. A withdrawal is never refused.

**Cost.** Such a batch is claimed and sealed again. The report waits for up to about 1 s, or for as long as the cell is cut off from the root.

**Tests.** The two tests of suspicions in tests/integration/learner/test_late_commits.py.
