# One flipped bit in a follower's log failed every backup

**Found by** an independent model tester of disk errors.

**How it showed.** All five attempts of each `backup create` said "the copied log lacks committed entries", until that node took its next snapshot. Health passed.

**Cause.** Every attempt chose the same node, and took damage for a log that had changed during the copy.

**Fix.** If a node's files give no complete copy, the other nodes are tried at once, also on a ledger machine. The warning names the node, whose restart repairs its files.

A running replica also rereads its log and its snapshot, and `rollex health` names a file that fails its checksum or cannot be read. The node stays in service, since its memory is intact.

**Cost.** A thread reads at most 4 MB/s, so damage in 200 MB of files is named within about two minutes. It [reads from the disk](bug-514-checks-read-the-page-cache.md). The damaged file stays until the restart or the next snapshot.

**Tests.** The last of tests/unit/admin/test_replica_copy.py, and tests/integration/replica/test_damaged_files.py.
