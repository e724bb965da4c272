# A lagging follower was chosen as the leader, and prolonged a failover

**Found by** an independent model tester of the limits.

**How it showed.** A leader with a stalled applier handed over to a follower with 5,000 unapplied entries, for gaps of up to 25 s. After a leader's loss, such a follower stopped all acknowledgements for over 70 s.

**Causes.**

- A successor was ranked only by silence and index.
- Beyond 64 MiB of unapplied log, a follower withheld every fsync, even that of its vote.
- It then sent no reply either, because each of the leader's heartbeats carries a tick, and a reply to entries waits for their fsync. So the leader lost its quorum every 1.5 s, and the lagging node could win the next election.
- A store learned the time for its receipts only from the applier.

**Options.**

| Option | Remarks |
|---|---|
| Slow the intake to the slowest follower | Not built. One slow machine would set the rate of a healthy pair |
| Read entries back from the disk | Not built. It bounds the memory, but the log and the store's files grow with the lag, and bulk receipts are useless after 150 s |
| **Skip to a peer's snapshot** | It bounds all three, with the code by which a leader copies a follower's snapshot. A state of 183 MB loads in 1.6 s, the time for 3 MB of log |

**Fix.** A follower that is 5 s behind copies its peers' newest snapshot, while it goes on writing and confirming entries. At most one snapshot waits for the applier.
The limit on unapplied entries remains for a follower that cannot copy. It is now above the leader's longest log, and delays no vote and no reply.
A follower's replies carry its applied time. A leader prefers a current successor, and one that was elected with a backlog hands over at once.
A store asks the Raft process for the commit time while its feed is late, and takes no sample once its state is 300 s old.

**Result.** With one follower's applier at 5% of a core and 3,400 samples a second, the longest gap after the leader's loss fell from 68 s to 0.5 s, and to 0.4 s in a second run.
That follower stayed 1,100 to 6,000 entries behind, where it had reached 12,700.

**Wrong turns.** My first threshold for a skip was half of the snapshot's size, from the documented 10 MB/s of log. Real logs apply at under 2 MB/s, so a node with a 200 MB state would never have skipped.
On a real machine with half of its cores stolen, a follower then stayed up to 95 s behind and skipped only at the end of the run. Its copies took 17 to 34 s, two thirds of that in pauses meant for a leader's link,
and the source replaced its snapshot about every 25 s. A follower's copy now has no pauses, and its source takes no early snapshot meanwhile.
Each skip also made `rollex health` pass for a few seconds, so the waiting reason now lasts until the lag is under 1 s.

**Cost.** A lagging follower gets a snapshot every 10 s or more. Unapplied entries may take 192 MiB instead of 64.
A follower that skips shares that peer's errors, as one that installs a snapshot always did.

**Tests.** tests/integration/replica/test_lagging_follower.py, tests/unit/consensus/test_backpressure.py and test_transfers.py. The simulator's followers skip too.
