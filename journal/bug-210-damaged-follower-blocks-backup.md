# One flipped bit in a follower's log failed every backup

**Found by** an independent model tester of disk errors.

**How it showed.** All five attempts of each `backup create` said "the copied log lacks committed entries", until that node took its next snapshot. Health passed.

**Cause.** Every attempt chose the same node, and took damage for a log that had changed during the copy.

**Fix.** If a node's files give no complete copy, the other nodes are tried at once, also on a ledger machine. The warning names the node, whose restart repairs its files.

**Cost.** None. The damaged file stays until that restart or the next snapshot.

**Tests.** The last of tests/unit/admin/test_replica_copy.py.
