# A run's age

## Problem

Every 2,048 samples added one archive page, and so one permanent entry to the ledger's index of pages, its blob table, and each store's index and inventory.
A year at 1.2 million samples an hour is 5.1 million pages. With 40,000 machines, a node then needed 4.9 GB, a snapshot had 414 MB, and a restart of all nodes took 66 s.
At 8.4 million blobs, the table no longer fitted the frame in which a starting store received it.

## Options

| Option | Result |
|---|---|
| Drop pages after some age | An acknowledged sample must never read as unknown |
| Larger pages | A page stays in the ledger's memory until its last sample has ended, and stored runs would keep their small ones |
| An index on disk, in the ledger and in each store | It would remove the growth, but needs a second repair, snapshot and backup mechanism |
| **Merge 128 pages into one blob** | Chosen. It divides the growth by 128. A volume is an ordinary blob for repair, backups and restores |

The ledger keeps the digest of a volume's table, and the table has each page's digest. So a reader fetches and verifies two ranges, not 15 MB. That also keeps a worker's retry of
an old sample from causing a large read. A stored run needs no conversion: it starts without volumes, and the leader merges its pages during half of the time.
Each record is written twice. Merging waits while a backup runs, as reduction does.

## What else grew

| Cost after a year | Change |
|---|---|
| A start read back 592 GB, and the node was unhealthy and refused backups meanwhile | Archived blobs outside the newest 4 GiB of packs are left to the scrub. Only a recent pack can have a torn write, and pinned blobs are always read |
| The scan of 13,368 packs took 11.2 s with an empty page cache | 16 threads: 3.7 s. With a full cache, 3.1 and 2.5 s |
| Loops over all packs raised an idle node from 0.10 to 0.24 cores | Their intervals grow with the count of packs: 0.12 |
| Each backup read the whole directory, to find damaged files | It reads files with another size or a newer modification time, and at most about 16 GiB of the others, in turn |
| The blob table was one frame | It is sent in parts |

The backup's rule is a trade-off. Below 16 GiB nothing changes. After a year, silent damage to a file is found within 64 updates instead of one, and a restore fails until then.
Reading everything would take 20 minutes of each hour at 500 MB/s, during which consumed batches stay pinned.

No field of the state grew with the count of versions over 1,800 steps, apart from those that a setting bounds.

## Result

`benchmarks/aged_restore.py` builds 40,000 machines and 40,100 volumes. The packs are sparse files of their real size, so the scan is real but the 4 GiB of reads are of holes.
Three nodes, two gateways, the other roles and a load of 333 samples/s shared three cores. Memory is the sum of the resident sizes of a node's processes.

| | Before | Now |
|---|---|---|
| Memory of a node | 4.9 GB | 0.61 to 0.68 GB; the highest sample was 0.84 |
| Snapshot | 414 MB | 25 MB, most of it machines |
| From a restart of all nodes to the first acknowledgement | 66 s | 7.3, 11.4 and 7.4 s; with an empty page cache 8.6, 10.4 and 8.4 s |
| Until all nodes are healthy | | 19 to 23 s |

On a smaller state with real content, five volumes stayed readable after each of the three disks had been replaced in turn under load, and after a backup and its restore.
