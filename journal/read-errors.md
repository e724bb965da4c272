# A store whose disk fails reads

**Problem.** 0.2.0 took a read error for a missing blob, and lost samples ([independent-check.md](independent-check.md)). The fix in
0.3.0 left three faults, all found by reading it: one more way to lose a blob, a store that one bad sector kept from starting,
and 10,000 log lines a second.

## A read error shortened a receipt

One field held both the latest receipt's expiry and "no verified copy". A failed read overwrote the expiry. The next garbage
check then deleted the blob, unless its pin had arrived. Such a check comes from an earlier put's receipt, or from a compaction.

I reproduced it on three real stores. A blob is put twice, both receipt holders fail reads for 0.5 s, and the first receipt expires. The
ledger then accepted the second receipt, and all three stores said that they lacked the blob. The expiry and the flag are now separate fields.

The simulator could not have found it: it never called `record_corruption`. It now does, and finds this bug when it is planted again.

## A short read counted as corruption

Linux reports a read error only if no byte was read. A bad sector after a blob's first page gives a short read, which failed the checksum. The store
then dropped the blob and said that it lacked it, as 0.2.0 had. The tests had missed this because they failed whole reads. A short read is now
continued until the end of the file or the error.

## Starting with unreadable records

The digests are in the records, so a store cannot know which blobs an unreadable block hides.

| Option | Verdict |
|---|---|
| Skip the block, as after a bad checksum | This is 0.2.0's data loss |
| Retry until the scan succeeds (0.3.0) | Safe, but one sector takes a whole store away, and the rebuild destroys its other blobs |
| Start, and never say "missing" again | Clients need that answer from all three stores, for deleted blobs |
| A second copy of the index | A new format and more writes for every put |
| Start, and ask the ledger which blobs matter | Chosen |

Once the store has registered, no receipt of an earlier run is valid. So only blobs that are live in that state can depend on a hidden record.
The store treats those that it has not verified as unreadable, and releases the pack when none is left. That takes a state newer than any it has seen:
a restarted replica replays older states, in which such a blob is not live yet.

Smaller decisions:

- **One blob no longer fails a whole read.** Otherwise two stores with one bad sector each could refuse the same repair batch for ever. A reply's count
  stops at the first unreadable blob, and the later blobs are still sent. A client of 0.3.0 takes a count of 0 as a failure, so the wire version stays.
- **Each failure in a row skips twice as far**, since a real disk can take seconds for one. An unreadable pack of 32 MiB costs 14 reads, not 8,192.
  The skipped blocks count as unreadable too.
- **The damaged file is reused.** A disk remaps a sector when it is written, and deleting the file would only hand that sector to the next one.

The tests replace the read calls. No test has used a device that really fails.

## The pause of an emptied store

At its registration a store copied, filtered and sorted the set of its missing blobs. The rule above needs that fact per blob, so each record now has
the number of the latest repair check that does not wait for it, and four counters replace three sets. Starting a check increments one number.

The longest call with 400,000 live blobs, in ms of CPU time, three runs without I/O:

| Call | Before | After |
|---|---|---|
| A step of a feed update | 899, 605, 718 | 0.8, 0.5, 0.9 |
| `take_repairs`, now limited to 512 digests | 62, 48, 57 | 0.2, 0.1, 0.2 |
| The applier's complete update, now joined shard by shard | 118, 102, 103 | 49, 36, 58 |

One thing changed with it: a payload that is consumed during the repair no longer delays the node's vote, like any other retained payload.
