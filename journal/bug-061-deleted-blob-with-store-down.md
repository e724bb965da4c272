# With a store down, a read of a deleted blob failed a backup or hung a verifier

**Found by** independent model testers of storage, of recovery and of the known issues.

**How it showed.** If the checkpoint was replaced during a backup, the command failed after 120 s. A verifier that started during `run new` waited until the third store returned.

**Cause.** `get_blobs` reports a blob as absent only once all three stores have said so.

**Fix.** If a read of a backup, of `ban verify` or of an operator's file stalls for 5 s, it goes on without the one node that is not healthy, as `export` already did.
A stalled read of a run's problems tests each second whether the run has ended, and one of an archive page whether the page was replaced.

**Cost.** With a store down, a backup loses 5 s before it starts again.

**Tests.** tests/integration/store/test_deleted_blobs.py.
