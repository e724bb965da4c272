# Weight deltas

## Problem

A version of Beacon's model is 3 GB, of which 1% of the bf16 weights move by 1 to 4 units in the
last place. The entropy of that change is 20.77 MB. Every byte above it is sent 3,000 times, so
delivery time is proportional to the delta's size. The learner has 5 s to encode it and a worker 2 s
to apply it.

## Coding

Eight blocks of 2 Mi Gaussian weights, with sizes scaled to 1.5 billion weights:

| Coding | MB |
|---|---|
| 32-bit positions and new values, zstd level 3 | 72.1 |
| XOR of the files, zstd level 3 | 44.6 |
| 16-bit gaps and new values | 42.3 |
| 16-bit gaps and zigzag differences | 25.1 |
| Byte gaps with an escape, and differences, zstd level 3 | 21.48 |
| The same at level 1 | 21.00 |
| The same with zstd's weakest match finder (chosen) | 20.90 |

- Differences instead of values save the most: a new value costs about 12 bits and a step 3.
- zstd's Huffman coder sees bytes, so a 16-bit gap mixes two distributions in one table. Geometric
  gaps are memoryless, so an escape byte that skips 255 elements loses nothing.
- Stronger compression is worse. In a stream of eight symbols it finds chance matches, which cost
  more than the literals that they replace.

An arithmetic coder could gain the last 0.6% but needs compiled code, so it was not tried.

## The hash

`weights_hash` is plain BLAKE3 of the file. It is a tree hash already, so it runs on all cores, and
`b3sum` reproduces it. A hash of block hashes would have saved one pass over the file, at the price
of a format that no tool reads.

## Writing the result

The first guess was that one file's write lock would limit eight threads. Time to write 3 GB to the
page cache of ext4 from 8 threads, twice each, on a busy virtual machine:

| Method | Seconds |
|---|---|
| `write` under a lock (chosen) | 12.49, 0.68 |
| The same after `fallocate` | 0.64, 1.42 |
| Concurrent `pwrite` | 2.08, 1.82 |
| Shared mapping after `fallocate` | 2.29, 0.36 |
| The same with huge pages | 0.82, 0.42 |

The method matters less than the state of the machine. The likely cause of the outliers is memory
that the hypervisor has not backed yet. The lock is portable, and reports a full disk as an error
where a mapping can raise SIGBUS. Patching the previous file in place would be faster still, but
leases are generating on it.

Deleting such a file took 0.15 to 0.97 s, so that now happens off the event loop.

## Results

RESULTS

## A mapped base can change

A trainer that rewrites one path for every version changes the base under its mapping. The delta
would then be empty, and no worker could reach the published hash. The publisher therefore hashes a
mapped base again before it encodes, and refuses with an explanation.
