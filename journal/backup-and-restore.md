# Backup and restore

## Problem

Three replicas survive the loss of one machine, not of a site. The operator needs a backup that does
not stop the cluster, and a restore that the existing fleet can rejoin.

## Options

The first two were rejected by reading the code that they would meet, and were not built.

1. **Archive a stopped node's directory.** It takes a node out of the quorum for the whole copy. It
   is also incomplete: a blob is acknowledged on two of three stores, so any one store can lack it.
   And the restore would deadlock the fleet. A worker stores the highest version that it has seen of
   a run and refuses lower ones; the restored learner needs their samples to get back to that version.
2. **Ask the leader for its state.** Encoding it would block the leader's event loop, and a state can
   be larger than one frame.
3. **Replay a copy of one replica's files, and read blobs through the client** (chosen). A copy of a
   live directory is no worse than the directory after a power loss, which the loader already handles.
   The copy is replayed only up to an index that the node had reported as committed and durable.
   Blobs come from whichever store has them.

## Copying blobs that are being deleted

The live state names the last 64 deltas, and every publication deletes the oldest, so a copy of
everything would nearly always lose that race. `reduce_to_backup` first ends all work in flight and
drops every blob except the route to the newest version, the checkpoint, the batches that it does
not cover, the problems, the evidence and the archive pages. The checkpoint, which is replaced
soonest, is copied first. A missing blob restarts the backup, up to five times, and is never skipped.
A model whose checkpoint cannot be read within one checkpoint interval (or the 300 s for which a
store keeps a new upload, if that is longer) therefore needs an external checkpoint.

A backup of the demo at version 48, taken while it trained, was 3.5 MB.

## Restoring

A restore gives out version numbers and sample IDs again, with other content. That is a different
run, and it gets a new run ID. Workers already handle a change of run: they keep their identity, so
accounts, reputation and credit carry over. Signatures in ban evidence bind the old ID, which the
evidence now records.

The restore writes one node, and the other two recover from it by the ordinary rules. The first plan
kept the backup's term and log index. But a node whose old disk was left in place would then have a
longer log with a matching prefix, and the restored node would append that log to a state which
differs from the one that it was written for. The restored snapshot instead takes its term and index
from the wall clock, so it is newer than any earlier disk of the cluster. `test_backup.py` leaves one
node's disk and marker in place, and keeps a worker running that has seen a later version. The price
is a ten-digit term in `rollex status`. The position now comes [from the peers](bug-092-restore-depends-on-clock.md).

## What the run on separate machines found

docs/reference/operations.md was followed on seven virtual machines with two cores each, while a worker trained:
deployment, account import, a rolling restart, `ban verify`, export, a backup, destroying a ledger
machine and replacing it under another name (18 s, with both restarts), a restore, and `recover
--trust-disk`. The machines had no systemd, so the units were only checked with `systemd-analyze
verify`, and host directories were copied without `scp`.

Everything worked except that training did not resume after the restore, from version 352 to 117. The
worker rejoined, but its cache keeps "the two newest versions", which were 351 and 352 of the lost run,
so it deleted version 117 as soon as no lease pinned it, and then returned every lease. The test on one
machine had passed, and still did with a gap of 18 versions: the eviction needs a moment with no
lease. The cache now deletes versions above the manifest's. With that change and the same cache
directory, a worker resumed at once.

## Four faults of 0.4.0

**Several restores in one second** wrote equal Raft positions with different run IDs. Deriving the run ID from the
backup would have made the states equal, but two restores of one backup must be two runs, and different backups
would still collide. The index now has a random part, so one restore is the newest and the others copy it. Two
collide once in 500,000 times, which [the checksums](state-checksums.md) then find.

**A follower that lagged** gave a backup without a ban that had finished. A backup now begins with a command of its
own and is the state at that entry. The test is on the copied state itself, so no status report has to be trusted.

**The example trainer deleted the checkpoint that a backup named.** The same command records the checkpoint, before
the trainer can replace it, and the trainer asks which are needed. Only complete backups displace older ones:
otherwise a day of failing backups would release the checkpoint of the last good one.

**A restore revived invites that were revoked after the backup.** After the loss of a site nothing knows which those
were. Revoking all would also end the imported accounts' fixed codes for good, so they are suspended until the
operator resumes them.

## Several cells

Each cell has its own log, on other machines. A restored cell must have consumed exactly the batches that the restored
root has committed: one more is credited but never trained on, and one fewer cannot be replayed. It must also have exactly
the workers that the root has enrolled. The first two options were rejected by reasoning, and were not built.

1. **Cut every log where it applies one checkpointed version.** A cell that was cut off skips versions, so that entry may
   not exist. Enrollments do not follow versions. And the backup would omit a ban that finished after that checkpoint.
2. **One backup command on a machine of each cell.** The commands would have to agree on a cut before any replica
   compacts its log past it, and the operator would have to keep matching files together.
3. **A marker, as in Chandy and Lamport's snapshots** (chosen). The root counts the backups that it has started, and every
   update carries the count. The root is cut at the backup's entry, and a cell just before the first update with that
   count. Every batch that the root had committed was prepared before that update, and the cell has heard of no later
   one. The backup then runs the reconciler's steps on the copies, which delivers the commits, enrollments and ban
   evidence that were in flight. Nothing pauses.

One command now needs the files of several machines, so a replica serves its files to the operator's role, and the copy
through the local file system is gone. A snapshot that has passed the cut before it is copied restarts the backup.

A restore writes a disk, so it runs once in each cell, and all need the same new run ID. That ID cannot come from the
backup alone, for the reason above. Cell 0 draws it and the operator passes it on. Its last four bytes are a checksum of the
backup, so a typing error or another hour's backup is refused before anything is written. A cell that was not restored has
the old ID, and refuses the root's updates.

## A store that is lost alone

The marker covered only the replica's directory, so a node with an empty store voted at once. Missing blobs are no
evidence, since a blob needs only two of three stores. The store now has a marker of its own. The first version
restarted the replica when a flag changed from intact to lost, and an independent check showed that it missed a second
loss soon after a repair. Each loss now starts a generation. The marker was also named by cluster ID at first, and two
copies of one cluster on a machine then stopped each other's stores.
