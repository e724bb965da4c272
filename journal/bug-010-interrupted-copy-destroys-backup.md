# The documented `rsync`, if interrupted, destroyed the off-site backup

**Found by** an independent model tester of recovery.

**How it showed.** A copy was stopped after 4 s. The restore from it failed: "it lacks 68 blobs".

**Cause.** The directory had one index, `state.tar`, and rsync replaced it before any new blob arrived.

**Fix.** Each backup's archive has a new name, `state-SEQUENCE-DIGEST.tar`, and lists its blobs. A copy that deletes last then holds both archives
until it ends, and a restore takes the newest whose blobs are all present. The digest keeps names distinct if the source directory is emptied.

**Rejected.** Naming the index so that rsync sends it last: that depends on one tool's order.

**Cost.** 0.5.0 finds no `state.tar` in an updated directory; it could not read the state anyway. Its own directories are read and updated.

**Test.** `test_a_copy_that_deletes_last_is_whole_after_every_file` in tests/unit/admin/test_backup_faults.py.
