# The blob store's latency, writes and CPU

**Problem.** Every acknowledgement waits for a put. With 40,000 workers a put took 23 ms at the median and
165 ms at the p99, and the store's event loop stalled for up to 780 ms. Each ledger node also appeared to
write 80 to 92 GB for 37 GB of payloads.

Two of three stores suffice, so I expected a store's pauses to be hidden. Most are not. The stores get the same
blobs and the same feed, so they open a pack, resize a dict, apply a checkpoint and meet the learner's reads at
the same moment.

## Method

`python -m benchmarks.blob_store --fsync-ms 1` runs three stores on one disk, without TLS, with a stand-in ledger.

| Load | Flags |
|---|---|
| Registry, five times faster in time and smaller in disk | `--step-s 6 --disk-mb 1400 --resident-count 400000` |
| Beacon | `--rate 350` |

Runs of 8 to 12 s alternated, on an 8-core virtual machine unless noted. Its speed drifted by up to two times
between runs, so CPU is given relative to the benchmark's reader in the same run. The reader's code hardly changed.

## Latency at the registry's load

Each row adds to the one above. Put latency in ms, three runs each.

| Change | p99 | p99.9 |
|---|---|---|
| None | 91, 61, 44 | 165, 83, 72 |
| Puts without tasks, a lighter thread hand-over, the next pack prepared ahead | 30, 39, 27 | 54, 105, 41 |
| Reads admitted one at a time; replies of 1 MiB, not 2 | 18, 27, 25 | 40, 57, 69 |
| Feed and garbage in steps of 512; switch interval 0.5 ms; no long lists for the collector | 17, 17, 32 | 19, 20, 40 |
| Compaction postponed | 16, 21, 25 | 20, 35, 36 |
| Sharded maps, replies of 512 KiB, no zeros before large records | 24, 24, 29 | 30, 31, 36 |
| A later series: none | 26, 42, 87 | 44, 107, 149 |
| The same series: all, with one record per blob and `pwritev` | 15, 14, 13 | 18, 19, 17 |

The second row's parts had one run each: p99 54, 216 and 31 ms. So preparing the pack is probably all of that gain.

The sixth row is no gain here, and may be a loss. Its parts answer what these short runs do not contain. A dict of
500,000 entries under steady replacement paused for 48 to 54 ms, and 256 shards for 0.5 to 2.5 ms. A reply of 2 MB
held the loop for 10 ms on the registry's machines with TLS; the smaller size was not measured there by itself.

With 40,000 workers, after the fifth row and together with larger batches from the gateways, a put took 8 ms at the
median and 40 ms at the p99 (one run).

On four cores of the 32-core machine, with other jobs on its disk:

| p99 in ms | Before | After |
|---|---|---|
| `--rebuild`: one store emptied under load | 174, 231, 206 | 46, 41, 21 |
| No fault | 106, 29, 46 | 23, 40, 60 |

The last row shows what is not solved: when another job saturates the disk, all three stores wait for it.

## Zero-filled packs

One 28 KB write and `fdatasync`, medians of two runs, in ms:

| File | ext4 without a journal | CPU, µs | ext4 with a journal, on a loop device |
|---|---|---|---|
| Appended | 1.28, 1.00 | 660, 573 | 2.34, 2.02 |
| `fallocate` | 0.55, 0.73 | 304, 359 | 1.97, 2.21 |
| Filled with zeros first | 0.42, 0.61 | 263, 368 | 0.90, 0.82 |

**Wrong guess:** that a neighbour delays a put through journal commits. The benchmark machines have no journal, and
beside a job that wrote and synced 256 MB at a time every variant stalled for tens of milliseconds, zero-filled or
not. The wait is in the device. Only separate disks help.

In the whole store the gain is small, since the zeros cost CPU too and the modelled fsync takes 1 ms anyway. At
Beacon's load on the 32-core machine, a store took 0.238, 0.238 and 0.225 cores without zeros and 0.219, 0.195 and
0.216 with them; the median put 3.6, 3.6 and 2.8 ms against 2.4, 2.8 and 3.3. On the 8-core machine no gain in CPU showed.

**Mistake:** I first filled every pack. At 9,000 samples a second the p99 was then 85 and 37 ms, against 13 and 13
without zeros, and `rollex bench saturate` slowed. Packs are now filled only while records average under 128 KiB.
[blob-store-commits.md](blob-store-commits.md) later replaced that size by a rate.

**Mistake, found in review:** a failed write or fsync of the zeros was ignored, and the file then took records. It is now
truncated and released, as after a failed record.

## Write amplification

There were two causes.

**The measure.** Linux charges a process for a whole page-cache folio whenever it dirties part of one, and ext4 now
has large folios. A 28 KB overwrite was counted 33 to 37 times while the device wrote it 1.1 times. Reused and
zero-filled packs both have such folios, so `/proc/PID/io`, and `iotop`, overstate a store's writes. Use the device's counter.

**Compaction.** A payload dies when its group has been consumed and retention evicts it, so a pack empties gradually.
Garbage stayed above the fixed 20%, and the store copied packs that were about to die, on a disk with a third unused.
The feed now carries `disk_limit_mb`, and garbage may use what that leaves.

| For 75 MB/s of payloads, limit 1,400 MB | Copied, MB/s | Bytes written per payload byte | Peak size of packs |
|---|---|---|---|
| 25% of the live bytes | 34 to 43 | 1.5 | 890 to 990 MB |
| Up to 80% of the limit | 4.2 to 5.4 | 1.06 | 1,180 to 1,220 MB |

With 40,000 workers a node then peaked at 5.9 GB of 7. The old rule also allowed 5.6 GB of live blobs to take all
7 GB; near the limit garbage is now held to 12.5%. I did not measure how much the repair of late third copies writes.

## CPU

At Beacon's load, relative to the reader, three runs:

| Change | One store | The writers |
|---|---|---|
| None | 2.49, 2.63, 2.64 | 2.62, 2.71, 2.72 |
| Puts on callbacks, without tasks | 2.55, 2.64, 2.57 | 2.23, 2.19, 2.30 |
| A queue instead of an executor, fewer idle polls, a cheaper modelled disk | 2.28, 2.22, 2.26 | 2.30, 2.14, 2.31 |
| All but the last two changes | 2.33, 2.35, 2.27 | 2.28, 2.24, 2.28 |

On the 32-core machine a store fell from 0.25, 0.28 and 0.28 cores to 0.22, 0.20 and 0.22. The rest follows the
number of puts, each of which wakes two threads, so larger batches from the gateways gain more than the store can.

**At saturation the store became slightly dearer.** One store, overloaded with puts of 20 samples and asked to read
back 65% of them, on four cores of the busy 32-core machine:

| Version | Samples/s | Event loop, µs per sample | Process, µs |
|---|---|---|---|
| Before | 33,200, 29,800, 31,500 | 24.6, 27.3, 26.1 | 32, 36, 34 |
| One record per blob | 29,100, 28,100, 28,500 | 29.6, 30.6, 30.2 | 41, 42, 42 |
| And `pwritev` instead of joining a record, with fewer young collections | 30,300, 31,500, 30,300 | 29.5, 28.7, 29.2 | 40, 38, 39 |

Shards and small replies cost about 3 µs a sample, which I accept for the tail. Under this overload reads now
yield to puts, and 5 to 20% of them fell behind; before, none did. Merging the inventory's two maps into one
record per blob gained 1 µs at most, although lookups were a quarter of the profile: the first cache miss remains.

**Not built.** Skipping the client's CRC on reads would save 1 µs of 14; BLAKE3 takes 12 µs for 16 KB. A second process
for reads would need a shared index. Calling fsync on the event loop would save a wake-up, and stop all reads on a slow disk.
