# A record inside a checkpoint directory made the checkpoint unusable

**Found by** an independent model tester of the fix of [bug 306](bug-306-checkpoint-files-leak.md), which caused it.

**How it showed.** Rank 0 took its shard's path from `create_checkpoint_path(DIRECTORY)`, and committed `finish_checkpoint(DIRECTORY)`. Every such checkpoint then failed `verify_checkpoint`, so the run could not resume. No fault was needed.

**Cause.** The shard's `.rollex-uncommitted` record was hashed into the directory's manifest, and deleted at the commit. In a deferred checkpoint, so was the shard's marker, which an earlier fix of 306 keeps until then.

**Fix.** `finish_checkpoint` leaves rollex's markers and records out. My first fix deleted only the records, and the tester showed the deferred case.

**Cost.** None.

**Test.** `test_checkpoint_directory_with_a_created_path_verifies_after_its_commit`.
