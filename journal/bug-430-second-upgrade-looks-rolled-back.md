# After the way back from an upgrade, the next upgrade looked like a rollback

**Found by** an independent model tester of the operator's tools.

**How it showed.** A cluster was upgraded, returned to 0.7.0 by restoring a backup, and upgraded again. Every gateway and verifier then exited at each start, and reported that the ledger had resumed from old disks.

**Cause.** Every log of an earlier release had the ledger ID 0, and each of its restores began in the same term. So the witnesses compared the positions of the abandoned upgrade with those of an unrelated log.

**Fix.** A prepared snapshot gets an ID when it is loaded: a hash of its first run's ID, which each restore draws anew. The three nodes have the same state at the barrier, so they agree without a message.

**Rejected.** A random ID in the first entry of this release: a disk that is rolled back to the barrier would then be of another ledger, against which neither markers nor witnesses count.

**Cost.** At its first start after the upgrade, a replica decodes its snapshot once more.

**Tests.** tests/unit/consensus/test_upgraded_ledger_ids.py.
