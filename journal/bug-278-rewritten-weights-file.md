# Two alternating weights files ended the trainer with SIGBUS

**Found by** an independent model tester of the documents' caveats.

**Cause.** A background snapshot or merged delta read version n's mapping after version n + 1 was published, while the trainer truncated that file.

**Fix.** An upload that is due first copies a mapped version to a nameless file beside it, and the next `publish_version` returns only after that copy. An inexact replay copies the version that it measures from.

**Rejected.** Refusing an inode that an earlier version had: a deleted file's number is reused at once, so correct trainers would be refused too.

**Cost.** For a trainer that publishes paths, one more file of the model's size during each such upload, at most every 16 versions. Without space for it, the next `publish_version` waits for the whole upload, and a replay makes its copy in memory.

**Tests.** The three on weights files in tests/integration/learner/test_restart_checks.py.
