# Checkpoint files leaked

**Found by** an independent model tester of the documents' caveats, and by the README's known issue.

| Leak | State |
|---|---|
| The ledger listed only the last 256 released URIs | Fixed. It keeps one until a client has listed it and submits `ForgetCheckpoints`, or up to 16,384 |
| A deferred checkpoint whose run ended, or whose process was killed before its commit | Fixed. It keeps its [marker](bug-313-copied-marker-deletes-checkpoints.md) until just before the commit, so the next `create_checkpoint_path` deletes it |
| A kill between a direct checkpoint's `finish_checkpoint` and its commit, or during a deferred one's commit | **Open** |

**Rejected for the last.** Both would risk a committed checkpoint to save disk space:

- Keeping the marker after the block. Another rank or process may commit that path, or bytes may name it, and a crash would then delete it.
- Announcing the URI, for release when the session ends. A ledger that is restored to that moment would release what may be the only copy of the newest model.

**Cost.** One log entry for every 256 released checkpoints, and one query for each deferred one.

**Tests.** The last of tests/integration/learner/test_launches.py; tests/integration/learner/test_uncommitted_checkpoints.py, whose first test is still expected to fail.
