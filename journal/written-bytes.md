# What a ledger node writes

## Problem

A node wrote 42 to 46 GB for 37 GB of payloads in the registry's runs of 0.4.0. With cells the reports became worse:
21 to 24 GB for 7.6 GB in a tenth of `surge`, and 28 to 32 GB for 13 GB in the registry with three cells.
I suspected compaction under the disk limit.

## Method

A wrapper around `os.pwritev` counted bytes and touched 4 KiB blocks by file and thread. The block device's counter gave the
total, and the file system's part is the difference. Each column is one run, on a busy host.

| Run | Load | Disk |
|---|---|---|
| Small cell | `surge` for 540 s without faults, with 4,000 workers, 460 samples/s, a limit of 1,050 MB and 300 MB of retention. Void by its scheduling delay | One node on its own loop device; ext4 without a journal |
| Full cell | `rollex bench saturate --rate-per-s 4650` for 110 s, without a disk limit | Three nodes on one device; the file system's part is a third of the difference |

## Result

| MB | Small cell | Full cell |
|---|---|---|
| Payloads | 3,691 | 8,240 |
| Their records' entries, which are the only index on disk | 11 | 21 |
| Padding of records to 4 KiB | 114 | 14 |
| Preallocation of packs | 0 | 0 |
| Compaction and repair | 1 | 0 |
| Archive pages, and the benchmarks' tiny weights and checkpoints | 26 | 20 |
| Raft log entries | 117 | 192 |
| Zeros ahead of them | 117 | 189 |
| The log's partial blocks, written again | 167 | 30 |
| Snapshots | 291 | 146 |
| The store's counter file | 2 | 0 |
| File system metadata | 382 | 78 |
| **The device** | **4,920** | **8,930** |
| Per payload byte | 1.33 | 1.08 |
| The processes' counters | 20,585 | 15,817 |
| Synced writes | 96,000 | 15,000 |

**The large figures were never written.** They were the processes' counters. Linux charges a whole page-cache folio whenever
part of a clean one is changed, so the small cell's replica was charged 8,413 MB for 693. [blob-store-latency.md](blob-store-latency.md)
had found that for the stores, yet the workload's report kept the counter, and the documentation then labelled it as the device's.
The report now reads the device. The 42 to 46 GB of 0.4.0 were from the device, and their ratio lies between the two columns.

Padding, partial blocks and metadata cost about 7 KB per synced write, so they follow the rate of commits and not of samples. The full
cell's host was slow, which made its commits few; at 300 a second they would add 3% of the payloads, not 1.5%.
The metadata matches one 4 KiB block per sync. Another node of the small cell had ext4 with a journal, and wrote less of it: 190 MB.

## What could be removed

| Item | Decision |
|---|---|
| Costs per commit | Sample commits are now [limited to 200 a second](stage-rooflines.md#the-store). The small cell made 100, so I did not measure a gain in bytes |
| The log's zeros, 2% | Kept. Without them every sync of the log would extend its file |
| Snapshots, 2 to 6% | Kept. They bound the time of a restart |
| Compaction | Nothing to remove in these runs. Without a disk limit and with slow groups it has copied half of all payloads, so set the limit |

Real weights were not part of either run. Cell 0's nodes write each delta, snapshot and checkpoint once.
