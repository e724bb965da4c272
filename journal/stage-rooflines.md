# The stages after the applier

## Problem

With TLS on 8-core virtual machines a cell's busiest store used a whole core, and [cells.md](cells.md) took that for the limit.
The gateway seemed to have gone from 230 to 310 µs a sample. And no run had made the gateways read a delta of real size.

Figures are from 32-core AMD EPYC virtual machines, with TLS unless noted.

## The store

**Wrong guess: a store at one core is saturated.** A store has several threads, and most of its cost is per put and per commit,
so it falls as batches grow. On the 8-core machines stores used 90 to 114% at 3,100 samples/s of `surge`, and 93 to 131% at
9,300 in `rollex bench saturate`, where the appliers were at 83 to 100%. I then suspected the gateway's tunnel, but a second gateway
machine gave 9,108 against 9,328. The benchmark now reports event loops and machines as well as processes.

The profile is flat. By `perf`, at 4,200 samples in 270 puts a second:

| Share of the process | Event loop | Other threads |
|---|---|---|
| Interpreter; a sixth of the loop's is dict lookups | 30% | 9% |
| Writing and syncing packs | | 13% |
| Sockets and `epoll` | 10% | 1% |
| OpenSSL | 10% | |
| The C library, mostly copying and zeroing | 9% | 1% |
| Futexes, for the GIL and the queue | 3% | 3% |
| Reading the page cache | 2% | |
| CRC32C. A store hashes no new payload | 2% | |

Reads are spread evenly: in seven runs each store served 30 to 36% of them.

The host's speed varied, so I gave the three stores of one `benchmarks.blob_store` run different variants, and rotated them.
All three get the same puts. Cores at 3,000 samples/s:

| Puts a second | Unchanged | Commits 5 ms apart | Huge pages, and no trimming of the heap |
|---|---|---|---|
| 400: process | 0.72, 0.67, 0.73 | 0.66, 0.60, 0.61 | 0.68, 0.65, 0.70 |
| Event loop | 0.49, 0.44, 0.48 | 0.47, 0.43, 0.43 | 0.45, 0.42, 0.44 |
| 680 to 1,210: process | 0.81, 0.80, 0.64, 0.84 | 0.63, 0.66, 0.56, 0.63 | 0.80, 0.78, 0.60, 0.84 |
| Event loop | 0.52, 0.52, 0.44, 0.53 | 0.47, 0.49, 0.41, 0.46 | 0.50, 0.50, 0.41, 0.52 |

The limit on commits saves 9 to 25% of the process, and is kept. It allows bursts of 20, so that a light load waits for nothing. Huge pages save
about 3% and need a new environment at the process's start; they are not kept.

A cell's gateway processes together now also aim at 670 puts a second instead of 1,800. With both changes, in three alternating runs of
`rollex bench saturate --hosts` on loopback addresses:

| | Before | After |
|---|---|---|
| **18 gateway processes, 3,100 samples/s**: cores of the stores | 2.06, 1.45, 1.44 | 1.24, 1.16, 1.22 |
| Of the gateways | 2.59, 2.54, 2.33 | 2.24, 2.12, 2.19 |
| Of the replicas and appliers | 1.79, 1.65, 1.52 | 1.55, 1.47, 1.53 |
| Acknowledgement p50; p99, ms | 22, 20, 19; 74, 41, 40 | 28, 28, 28; 55, 52, 52 |
| **6 processes, saturated**: samples/s | 11,271, 12,228, 12,154 | 11,394, 12,555, 10,943 |
| Busiest event loop: applier; store | 0.95 to 0.96; 0.76 to 0.79 | 0.96 to 0.98; 0.76 to 0.78 |

So a cell with many gateways gains slack for 8 ms of latency, and **the saturated rate gains nothing**. Those runs also let a put wait for 48
payloads instead of 16, which showed no gain and was dropped. A store's event loop takes 62 to 68 µs a sample, so it follows the applier as the
limit at about 15,000. No item of the profile is worth more than a tenth. Several store processes on a node would be the next step; another cell
has the same effect today.

## The gateway

**There was no regression.** The two figures came from different hours. In alternating runs with 10,000 samples/s offered and no TLS, on a slow host,
0.4.0 took 446, 427 and 420 µs per acknowledged sample and this release 426, 420 and 425.

With TLS on a quiet host a gateway takes 356 to 386 µs: 36% interpreter, 18% Ed25519, 15% kernel, 11% OpenSSL, 10% the C library and 4% hashes
and checksums. [gateway-cpu.md](gateway-cpu.md) has the attempts on those. Gateways scale by processes, so I changed only their rate of puts.

## Delta reads

`surge` has 120 gateway and 12 verifier processes. Each reads a 21 MB delta from cell 0, which is 2.8 GB a version, or 31 MB/s per
store. I expected that to be harmless. But it comes at once, and the workloads hide it by scaling weights to a ten-thousandth.

```
python -m benchmarks.blob_store --tls --rate 3100 --writer-count 10 --write-interval-ms 15 \
  --concurrent-writes 8 --delta-reader-count 132 --disk-mb 7000 --warmup-s 8 --duration-s 20
```

| Three alternating runs | Until all have the delta, s | One store's reads with payloads, MB/s | Put p99, ms |
|---|---|---|---|
| Every piece is requested at once | 10.8, 8.5, 7.0 | 178, 169, 158 | 51, 28, 28 |
| At most three unanswered reads per process | 4.0, 3.6, 4.1 | 75, 74, 77 | 22, 18, 22 |

One delta for each reader is 46 MB/s of that column, so it had been sent about three times. With thousands of requests queued, a read is
hedged or times out, and the store still answers the abandoned one. A read gives up its slot at the first answer of any store. Otherwise
requests for absent blobs would hold every slot while one store is paused.

Before that I had raised a request from two chunks to eight. By itself, on an overloaded host, a store then sent 97 to 139 MB/s instead of 49
to 64, and the put p99 was 112 to 143 ms instead of 494 to 836. But in neither variant did the readers finish within 15 s, which is what
showed the duplicates.

What remains is 30 ms per reading process. Gateways forward each piece as it arrives, so the 4 s overlap the swarm's own time; their effect on token
efficiency is not measured. A million workers have about 750 gateway processes, which would need 23 s of a 30 s step. From about 300, one process per machine
should read for the others, or each cell's stores should hold a copy. Neither is built.

## Verifier round trips

By calculation. A verifier has one `TakeChecks` in flight, at most every 50 ms, for up to 2,048 rescores: 41,000 a second. With one slot and batches of
64 it holds 2,048 open rescores, and 4,096 with more slots. Its rate is at most that number over the time to take, read and score them, which is the
5,000 of [intake-throughput.md](intake-throughput.md) if that takes 0.4 s. In the saturated runs above four verifiers
took 3,000 a second each, and the busiest event loop was at 0.34 to 0.41.

## Root commits

A batch of up to 2,048 samples costs the root one entry, and each cell reports at most 20 times a second. `commit_batch` scans the step's
batches, so a step's cost is quadratic. Timed alone, as the mean over one step, three times:

| Ranks, cells, batches in a step | µs per commit | Of cell 0's applier, per step |
|---|---|---|
| 8, 6, 300: `surge` | 20, 19, 19 | 6 ms |
| 32, 8, 512 | 38, 37, 37 | 19 ms |
| 100, 25, 1,700: a million workers | 119, 115, 112 | 0.2 s |

That needs no index. In a third of `surge` the commits took 1.2 to 2.0% of that applier's profile, nearly all of it in cell 0's own part.
