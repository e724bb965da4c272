# How a store lays out its disk

**Problem.** At the registry's size a store takes 72 MB/s of 16 KB payloads that live 10 to 150 s.
Three stores on one machine need 530 MB/s for 11,000 samples a second, and a first test of synced
appends on this disk gave only 500 to 680 MB/s. The disk looked like the limit.

**Measured.** Three writers, each with an fdatasync after every write into 64 MiB files, MB/s in all.
One 2 s run per cell, on an idle 32-core virtual machine with ext4.

| File | 256 KiB writes | 1 MiB | 4 MiB | 1 MiB, six writers |
|---|---|---|---|---|
| New, appended | 388 | 920 | 837 | 876 |
| New, preallocated | 784 | 1,662 | 1,965 | 1,863 |
| Reused, overwritten | 1,724 | 2,664 | 2,972 | 2,756 |
| New, `O_DIRECT` | 978 | 1,472 | 1,382 | 1,256 |
| Reused, `O_DIRECT` | 1,485 | 1,792 | 1,653 | 1,792 |

Reuse also has the best tail: p99 1.8 ms against 7.9 ms for 1 MiB writes.

**Chosen: reuse pack files, through the page cache.** An empty pack waits 60 s as a spare. A spare is
used before a new file is made, so spares never raise peak disk use. `O_DIRECT` is slower than cached
reuse, and would send the verifier's and the learner's reads to the disk. More writers gain nothing.
Preallocation would help only while a store grows.

A reused file still holds old records. Each use gets a new random name, which keys the records'
checksums, so old records fail. The same key stops a volunteer's payload from imitating a record.

**Not built: two copies and a hedged third.** It would cut the disk's load by a third. But with reuse
the disk allows about 60,000 samples a second and the ledger's leader 12,000, so it would gain nothing
and would leave one copy after any failure.

**Compaction, not hole punching.** Payloads that arrive together are consumed in nearly the same step,
so most packs should empty by themselves. Hole punching was not measured: it exists only on some file
systems, and a punched file has to be allocated again, which is the slow row above. The stores compact
the emptiest pack when garbage exceeds 20%. In five minutes at 11,668 samples a second, 168 GB of
writes, the whole cluster's disk use peaked at 12 GB, of which three times 2 GB is retention.
At the registry's load that rule copied half of all payloads; [blob-store-latency.md](blob-store-latency.md) replaces it.

**Mistakes.**

- A pack was closed at a fixed size even if its reused file was larger. The unused end counted as
  garbage, and compaction copied such packs into each other for ever. A test of disk use found it.
  A reused file is now filled to 90%.
- Calls had no timeout, since pings detect a dead connection. The random-fault run dropped single replies on
  live connections, and the learner hung for 70 s. Each call now expires.
- A restarted store verified its blobs, but nothing reported that it was still doing so. The promise
  tests killed another node too early, and reads hung. The node's status now waits for the repair.
