# A worker whose directory was deleted stayed online and delivered nothing

**Found by** an independent model tester of the fix of bug 235, which caused it.

**How it showed.** After one warning, no sample arrived in 5 of 8 runs.

**Cause.** The worker uses no version until it has saved its number, and retried the write into the missing directory without end.

**Fix.** Each attempt creates the directory.

**Cost.** None.

**Tests.** `test_version_is_saved_after_the_directory_was_deleted`.
