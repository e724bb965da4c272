# In a replay, rank 0 committed a checkpoint before the other ranks had written theirs

**Found by** an independent model tester of clients and connectors.

**How it showed.** Two ranks each wrote a shard of an external checkpoint at a replayed version. Rank 1 was killed before its shard was written.
Rank 0's `publish_version` committed the checkpoint anyway, which released the previous one, and the run could not resume.

**Cause.** Ranks did not wait for each other in a replayed step. That was harmless until [such a step could commit a checkpoint](bug-replayed-checkpoint-discarded.md).

**Fix.** The root records the next step that each rank replays. Rank 0 waits for the others before it commits, and they wait for rank 0, as in any other step.

**Cost.** With several ranks, one command for each rank and replayed step.

**Tests.** `test_replayed_step_ends_only_once_every_rank_has_published` in tests/integration/learner/test_ranks.py, and
tests/reproductions/rewards/replayed_checkpoint_commits_early.py.
