# Long-lived bases and merged deltas

## Problem

0.6.0 stored a snapshot every 16 versions and kept two, with 64 deltas. A snapshot lasted 16 minutes at 30 s a step, and
14 GB take 19 minutes at 100 Mbit/s, so the median home link never finished. A machine that was away for 32 minutes
needed a whole snapshot, and the mean absence is estimated at 62 hours. Peers served snapshots only from a second copy in memory.

## Merged deltas in real training

SmolLM2-135M, GRPO, Adam at 1e-6, from step 16 (`python -m benchmarks.merged_deltas`). One step is 0.034% of the int8 file and 0.145% of the bfloat16 file.

| Steps merged | 8 | 16 | 32 | 48 |
|---|---|---|---|---|
| int8, in single steps | 2.9 | 4.4 | 6.8 | 8.7 |
| bfloat16 | 4.6 | 7.3 | 11.0 | 13.7 |
| The benchmarks' updates before | | 11.0 | | |
| Now, with rates that fall with rank^1.3 | | 5.8 | | |

Sizes grow with about the 0.6th power. Nothing longer than 64 steps was measured, so the figures for hours and days are extrapolated:
35 times a step for 475 steps, and 116 times for 3,355. The reach of two to three days follows from these. A persistent drift would make it shorter.

## Design

These options were compared by calculation only.

| Option | Why not |
|---|---|
| Keep more step deltas | A day is 23 GB |
| A chain of deltas from base to base, or a tree of strides | A day costs about 3 GB, since the hops do not share their changes |
| Move a partial snapshot to the next base with the merged delta | Saves two snapshots of storage, but takes a quarter of the slowest link and needs conversion in place |
| Fixed counts of versions | Right for one ratio of delta to model only |

Deltas add, so the learner gets any old version by reverting them block by block, and needs no old weights. Workers write a new base the same way.
The price of the rule is up to 7 snapshots on each ledger node instead of 2.

## Entropy

Huffman coding spends a bit on each gap escape, and an int8 delta has a dozen for each change. With the low byte of each gap apart:

| Delta, over its entropy | Before | After |
|---|---|---|
| int8, step 0 to 1 | 1.54 | 1.24 |
| int8, step 16 to 17 | 1.28 | 1.17 |
| int8, 16 steps | 1.25 | 1.10 |
| Packed 4 bits, 16 steps | 1.42 | 1.12 |
| Packed 4 bits, one step of 2 kB | 2.53 | 2.35 |
| bfloat16, one step | 1.13 | 1.09 |

## What failed

- A restarted worker counted every leftover download as free, and installed an old snapshot over its newer base. A route now pays for installation.
- A cold join of 7.6 GB on busy cores had its snapshot after 630 s and no sample after 810 s, when the disk filled. Each delta hashed the whole model. Stale versions are no longer hashed.
- A returning worker peaked at 2.7 times the model. Writing a dense patch kept the positions of all changes, 8 bytes each.

With 3.8 GB on 6 cores, a publication took 1.8 to 3.2 s whether or not a merge was running.

## Joins at full size

`python -m benchmarks.weight_joins`, with 7.6 GB at 100 Mbit/s. Each row is one run, with the learner and the servers on the worker's four cores, on a busy machine.
For lack of disk space, the last two kept the stores in tmpfs, and the last had two stores running. The worker's directory was on the disk.

| Case | First sample | Target | Bytes at the link's rate | Peak memory |
|---|---|---|---|---|
| New, at `a8d11415`; other jobs shared its cores in the last minutes | 789 s | 720 s | 665 s | 8.1 GB |
| New, with both changes below | 719 s | 720 s | 665 s | 8.1 GB |
| Back after a day, with both | 171 s | 240 s | 125 s | 8.8 GB |

The changes were not measured one by one, and the cold join has no margin.

- **A worker that was catching up took leases on versions that it skipped.** Before it overwrote its weights with a fresh version, it demanded leases on that version. The follower then skipped the version, because newer ones
  were listed. The worker returned 128 leases and was throttled. An idle worker now demands leases only once a version is loaded, and a version on which tokens may be reserved is never skipped.
  Simulated machines do not update in place, so no workload showed this.
- **The link was idle while a file was installed.** The next files of the route, at most 16, are now downloaded during the installation of a stale version, if they fit without an eviction. A usable version gets no prefetching, which would delay it.

A cold join still applies about 20 step deltas one at a time, and hashes the whole model for each of the last five.

## Independent test

A model tester that wrote none of this ran real processes with a model of 16 MB and step deltas of 78 to 138 kB, on five busy cores. Each case ran once.
Except in the upgrade, the policy hashed every version that it was given, and none was wrong.

| Case | Result |
|---|---|
| A cold join at 1.5 times the deltas' rate, with SIGKILL of the worker and of the gateway, and a pause of 28 s | 149 s and 17.8 MB |
| A return after 160 versions and one base | 1.7 MB |
| A flipped bit, a truncated or a missing file in the worker's directory | Rebuilt, or downloaded again |
| `--max-disk-mb` of 1.2 copies | One snapshot in 350 versions |
| Six kills of the learner, most just after a merge was due, with a checkpoint every 25 versions, and then a backup and a restore; with two cells, and with `disk_limit_mb` | Merging resumed |
| `ban verify` of a version whose step deltas were deleted, in cell 0 and in cell 1 | Reproduced |
| `weights export` and `run new --from-version` of a checkpoint after a base | The right weights; the worker downloaded no snapshot |
| A run and a worker's cache from 0.6.0 | Its deltas were merged, and the worker downloaded no snapshot |
| A relay, which was then killed; a peer whose base was damaged | The join finished |

It found four bugs, each of which now has a test:

- A peer served its base only after it had held the newest version, which it never did while bandwidth was short. With 4 Mbit/s of egress, a cold join beside such a peer took 64 s, and 20 s after the fix.
- A download evicted a base whose write had not begun. The file then stayed outside `--max-disk-mb` until a restart: twice the cap, in a test within one process.
- A restart counted a partial download as complete, so it finished a replaced snapshot of which it had 3%.
- If the directory was deleted before a base's write, no base was saved for 100 versions.

If 60% of the steps change nothing, the median delta is nearly empty and files are kept longer: 7.5 snapshots and 853 files after 900 versions, within one process. A longer run was not tried.
