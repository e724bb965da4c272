# One interrupted update of a backup directory made every later update fail

**Found by** an independent model tester of the operator's tools.

**How it showed.** With 100 MB checkpoints on a 250 MB file system, one `backup create` was killed after 60 MB. Every later one failed with "No space left on device".

**Cause.** Files that no archive lists were deleted only after a successful update, and each failed one added another checkpoint's.

**Fix.** An update first deletes the temporary files, and the blobs that neither an archive nor the new state needs. If it fills the disk, it deletes its own too.

**Limit.** No blob is deleted beside an archive that is damaged, or is 0.5.0's and so lists none. That lasts until the first update succeeds.

**Cost.** Each update reads the directory's archives twice more.

**Tests.** The three tests that use `interrupt_backup` in tests/unit/admin/test_backup_faults.py.
