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
| A start read back 592 GB, and the node refused backups meanwhile | It still reads everything, but a backup needs only the node's log |
| The scan of 13,368 packs took 11.2 s with an empty page cache | 16 threads: 3.7 s. With a full cache, 3.1 and 2.5 s |
| Loops over all packs raised an idle node from 0.10 to 0.24 cores | Their intervals grow with the count of packs: 0.12 |
| Each backup read the whole directory, while consumed batches stayed pinned | It reads the directory before it pins anything |
| The blob table was one frame | It is sent in parts |

Two ways to read less were built (commit 84363669) and withdrawn, because both reported as intact what they had not read:

| Option | Gain after a year | Why not |
|---|---|---|
| A start leaves archived blobs outside the newest 4 GiB of packs to the scrub | The node is healthy after 19 to 23 s, not 20 minutes | A disk may return corrupt, and the operator may lose the next one once status names no node. The scrub needs 20 hours for a pass, so faults that the model allows could destroy every copy of a volume |
| An update reads changed files, and 16 GiB of the others in turn | 21 s instead of 20 minutes | One silently damaged file fails the whole restore, and up to 63 updates in a row reported success for such a backup |

No field of the state grew with the count of versions over 1,800 steps, apart from those that a setting bounds.

## Result

`benchmarks/aged_restore.py` builds 40,000 machines and 40,100 volumes. The packs are sparse files of their real size, so the scan is real but the reads are of holes. These runs had the first withdrawn option.
Three nodes, two gateways, the other roles and a load of 333 samples/s shared three cores. Memory is the sum of the resident sizes of a node's processes.

| | Before | Now |
|---|---|---|
| Memory of a node | 4.9 GB | 0.61 to 0.68 GB; the highest sample was 0.84 |
| Snapshot | 414 MB | 25 MB, most of it machines |
| From a restart of all nodes to the first acknowledgement | 66 s | 7.3, 11.4 and 7.4 s; with an empty page cache 8.6, 10.4 and 8.4 s |

With every blob read back, two restarts with a warm cache took 3.4 and 7.2 s to the first acknowledgement, a node used 0.64 GB, and the load continued during the reads.

On a smaller state with real content, five volumes stayed readable after each of the three disks had been replaced in turn under load, and after a backup and its restore.
