# Checkpoint files leaked

**Found by** an independent model tester of the documents' caveats, and by the README's known issue.

| Leak | State |
|---|---|
| The ledger listed only the last 256 released URIs | Fixed. It keeps one until a client has listed it and submits `ForgetCheckpoints`, or up to 16,384 |
| A deferred checkpoint whose run ended, or whose process was killed before its commit | Fixed. It keeps its [marker](bug-313-copied-marker-deletes-checkpoints.md) until just before the commit, so the next `create_checkpoint_path` deletes it |
| A kill between a direct checkpoint's `finish_checkpoint` and its commit, or during a deferred one's commit | Fixed. Rank 0 writes a record with its run, epoch and version beside each new path. A later session that commits a checkpoint there submits `ReleaseCheckpoint`, and the ledger lists the URI only once nothing needs it |

**Why the last is safe.** The ledger can protect only a URI that it knows, so a record exists only while nothing else can name its path:

| The path might be | Guard |
|---|---|
| Named by a checkpoint's bytes, or be another file of the trainer's | Before each commit, and at the session's end, the process durably deletes the records of all other paths |
| Committed by another rank or process | Only a process with one open session of rank 0 writes records |
| The newest model after a restore or `run new` | The run ID must be equal, and the committed version at least as high |
| A copy, of which the ledger knows only the original | The path, inode number and `st_ctime_ns` must be equal |

A checkpoint that fails a guard stays, as does one of version 0 that precedes its run.

**Rejected for the last.** Both would risk a committed checkpoint to save disk space:

- Keeping the marker after the block. Another rank or process may commit that path, or bytes may name it, and a crash would then delete it.
- Announcing the URI, for release when the session ends. A ledger that is restored to that moment would release what may be the only copy of the newest model.

**Cost.** One log entry for every 256 released checkpoints, one query for each deferred one, and a small file and a directory listing for each external one.

**Tests.** The last of tests/integration/learner/test_launches.py; tests/integration/learner/test_uncommitted_checkpoints.py.
