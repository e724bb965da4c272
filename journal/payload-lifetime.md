# How long a payload keeps its disk space

**Problem.** With 22 GB a machine, three cells sustain about 13,500 samples a second, whatever their CPUs could do. Blobs get 80% of the limit. A payload counts from its lease, 20 s before it arrives,
until its bundle is released.

| With streaming claims and steps of 30 s | Seconds |
|---|---|
| The lease (estimated) | 20 |
| Verdict to seal: p50, p90, p99 (80,000 workers) | 21, 36, 47 |
| Seal to checkpoint | 0 to 30 |
| The wait for the bundle's last sample, with 5 and with 24 in it (estimated from those) | 12, 22 |
| The release of 150,000 samples by ticks, at 50 a second (calculated) | 7 to 11 |

## Small bundles while the disk is short

Longer [write intervals](store-cpu.md) made bundles three times as large. Their released payloads also [split groups](payload-bundles.md#bundles-and-split-groups).
So each `BundleResult` now says whether released payloads take 1/16 of the blobs' space while less than half is free. The gateway then splits each write into about 1,000 bundles a second and cell, and still sends one put and one command.

`cpu-cost`, scaled to a tenth of one cell's rate and a third of its times, with the gateway's two rates scaled alike. The first two rows correspond to 15,000 samples a second on 22 GB, and the others to 9,000.

| Limit | Bundles | `whole_group_share` | Token efficiency | Applier, µs a sample on three nodes |
|---|---|---|---|---|
| 244 MB | One a write, of up to 24 | 0.18, 0.16 | 0.866, 0.854 | 534, 593 |
| | 7 while the disk is short | 0.24, 0.23 | 0.874, 0.868 | 545, 540 |
| 400 MB | One a write | 0.54 | | |
| | 5 while the disk is short (chosen) | 0.65 | | |
| | Always 5 | 0.66 | | |

The last three runs were void on an overloaded host, so only their share of whole groups is given. Always writing small bundles would cost the applier about 4% (estimated) on disks that have room.
**Most groups are still split at that rate on that disk.**

## A faster release

While pinned blobs exceed 40% of the limit, a tick releases four times as much. By the calculation above that saves 5 to 8 s of about 80. I did not measure it at full size. The applier does the same work in a quarter of the time.

## Not built

| Option | Why not |
|---|---|
| Copy a bundle's last payloads to a new one | It would save up to a quarter of the stay. But readers hold the old location, and take an absent bundle for a lost payload; and it adds writes to disks that already limit the rate |
| Stores free the released ranges of a bundle | The ledger would keep and feed each bundle's live ranges, and repair could no longer verify a whole blob |
| More than 80% of the limit for blobs | With the least garbage and the snapshots, nodes already reached 6.4 of 7.3 GB, and 4% is the log's reserve. At most 6% more |
