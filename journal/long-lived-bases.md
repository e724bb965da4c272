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
