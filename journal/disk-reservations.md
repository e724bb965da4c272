# Declared disk reservations and one eviction order

**Problem.** 0.6.0 divided `disk_limit_mb` by twelve share and growth constants. Evidence got 5% of it and old deltas 40%, so they were deleted
while space was free. It guessed the next checkpoint's size and reserved nothing for a snapshot, so an upload could fill the disk. Each of the
[earlier](bug-052-disk-limit-deadlock.md) [deadlocks](bug-no-space-for-next-checkpoint.md) had added a share.

**Rule.** The session declares its largest checkpoint, snapshot and delta. The ledger reserves their peak use less what it already holds.
Every pinned blob has one role (`FileUse`), that of the holder which is released last. A new kind of file needs only a role:
a long-lived base is *required*, and a second checkpoint in flight raises the peak. Files are evicted one at a time, until one more step fits.

Six constants remain: the blobs' share, the slack for a file that outgrows its reservation, the shares of records and of incomplete groups, and two for the default growth of checkpoint 0.

## Options

The figures are from the state machine with a limit of 1 MB, of which blobs get 800 kB, and payloads of 8 kB.

| Case | 0.6.0 | Now |
|---|---|---|
| Ban payloads kept on an otherwise empty disk | 6 | 88 |
| Deltas of 7 kB kept, of 64 | fewer | 64, also at 11 kB |
| Free for a snapshot of 300 kB under a backlog | none | all of it |
| Samples admitted with a checkpoint 0 of 110 kB | 10, the minimum | 24, or 73 with a declared size |
| Samples admitted three versions before a snapshot of 300 kB | 40 or more | 25 |

The last row is the price of the third. No reserve can satisfy both.

- **Require a declaration.** Rejected: every trainer with a limit would fail. The client knows each file's size before it uploads it, so it declares then.
  Only a jump under a full backlog needs the trainer's help, and that gets an error instead of a stall.
- **Always reserve one more snapshot.** Rejected by calculation: it needs space for three where two are ever held.
- **Reserve by the count of snapshots held.** Failed: a small old snapshot counted as a whole one, and the backlog took the next one's space. The reserve is in bytes.
- **Evict everything for any lease.** Rejected: a backlog can fill any limit, and would delete all evidence for samples that may go stale.
  **Evict them only for the minimal step** was rejected too: evidence accumulates, so each long run would end with minimal steps. Under contention each side gets half.
- **Give export payloads half of the free space,** to leave room for garbage. On a disk and limit of 150 MB, a node peaked at 145.3 MB either way, and on one of 60 MB at 51.4 instead of 54.8 MB
  (one run each, of three times the disk's size in payloads). The stores already let garbage grow to the blobs' share, so the constant was dropped.

## Old checkpoints

They were first evicted on demand, before evidence. So a forger's bans deleted the checkpoint that undoes its samples.

- **Evict them last.** Rejected by reasoning: a backlog, or leases that return larger payloads than the mean, would still choose when they go.
- **Never evict them.** Rejected by reasoning: two large ones would leave every step at its minimum, with no space for evidence.
- **A limit that only the learner's files set.** Chosen: half of what the reservation leaves. Leases leave room for a checkpoint from `max_context_lag` versions
  before it is kept, since by then the older samples have expired. The price is that a checkpoint beyond the half goes while the disk still has space.
  Volunteers affect the limit only if the records and one minimal step take more than the other half.

## Interrupted uploads

0.6.0 staged a checkpoint in puts of 1% of the limit, and could release neither the put in flight nor weights. The learner now announces each put's digests first.
The end of the staging revokes their receipts as it does those of released blobs, so the stores' rule for deletion is unchanged.
That costs one log entry and one more hash for each 16 MiB, and only under a limit.

## Found by the random test

tests/unit/exchange/test_random_disk_use.py varies sizes, backlogs, bans, backups, restarts and cells, and checks that every step fills and that blobs and the upload stay within
90% of the limit plus one step. It found a fault that 0.6.0 also has: a task whose sample expired was leased again without counting as used space, while new groups had taken what the
sample freed. A cell reached 1,120 kB. Every unfinished task now counts. After that fix, seeds 0 to 200 passed; the suite runs 45.

## Cost

- A limit must hold two snapshots from the start. Checkpoints above about 39% of it leave no space for sealed batches, so each version needs one; 0.6.0 allowed 42%.
- The code did not shrink: the declarations and announcements are new, and on-demand eviction needs the sizes by role.
