# Where a put's time goes

**Problem.** At 15,000 samples a second a put took 7 to 8 ms at the median, although an fsync took 1.5. With 40,000 workers the stores'
event loops were 60 to 90% busy.

## Method

A tracer timed each put's stages at the client and at the store that answered second. All processes switched between variants every 1.3 s, so
the variants of one run meet the same host. Compare figures within a run only.

| Shape | Setup |
|---|---|
| Saturate | `rollex bench saturate --rate-per-s 15000` on 32 cores, 30 s |
| Registry | `benchmarks.blob_store --tls --fsync-ms 1` on 8 cores: 4,650 samples in about 1,500 puts a second, with one store down |

## Stages

| Saturate; p50, p99 in ms | Until the store has it | Waits for a commit | Write and sync | Until the store replies | Until the gateway sees that |
|---|---|---|---|---|---|
| Write, then `fdatasync` | 0.9, 3.6 | 1.0, 5.7 | 0.8, 3.1 and 1.6, 6.2 | 0.8, 3.2 | 0.3, 5.9 |
| One synchronous write | 0.9, 3.5 | 0.8, 4.8 | 1.9, 7.9 | 0.7, 2.9 | 0.4, 6.6 |

A commit takes about 0.5 ms plus 1.9 ms per MB, with three stores and three logs on one disk. Commits and the wait for them are 60% of
the slowest 3% of puts. No background work explains those commits:

| Running at the same time | Share of all commits | Of the slowest 2% |
|---|---|---|
| A pack is recycled | 13% | 21% |
| An archive page is written | 7% | 16% |
| A replica writes over 500 KB; deletes a file | 4%; 2% | 10%; 7% |
| Zero fill, compaction | None | None |

## One system call for a commit

After each system call the lane's thread must take the interpreter lock back from a busy event loop. An earlier test
without an event loop had found 0.1 ms for this change, and so missed it.

| Saturate, three runs, ms | Put, mean | p99 |
|---|---|---|
| Write, then `fdatasync` | 7.1, 7.4, 10.2 | 16.9, 17.3, 27.7 |
| One synchronous write | 6.3, 6.7, 8.9 | 15.8, 16.4, 24.3 |

The runs used `RWF_DSYNC`, which can be switched. The store uses the portable `O_DSYNC`. In one power loss of a virtual machine, five lanes with zero-filled,
sparse, reused and appended packs lost none of 44,324 confirmed blobs. A control without the flag lost all 13,124.

The workloads' modelled disk keeps two calls, because its minimum time applies to the sync alone. So they gain nothing from this.
That disk no longer calls `fstat` for each write, which I did not measure separately.

## Loading the next pack's page cache

At the registry's rate one load held a core for 70 ms at the median and up to 220 ms. Put p99 in ms while the stores grow, in two runs of the
registry's shape and two with three stores, 330 puts a second and no TLS:

| Preparation | Registry | Without TLS | Registry, disk limited to 125 MiB/s per store |
|---|---|---|---|
| One read (0.3.0) | 40, 30 | 10, 22 | 15 |
| None (chosen from 32 to 128 MiB/s) | 10, 15 | 9, 18 | 12 |
| Reads of 256 KiB backwards, with `sched_yield` | 17, 11 | 9, 15 | |
| Zeros (3f639ea) | 13, 11 | 8, 11 | 87 |

Zeros are best on a fast disk, but double a growing store's writes; a review asked for the last column. Without preparation the median is 0.2 to 1.1 ms higher. Backward
reads leave small folios: every later overwrite of 640 KB then costs 590 µs of CPU time instead of 310.

**Mistake:** my first runs switched every 1.3 s. A pack is prepared up to 0.8 s before it is full, so each variant
was partly timed on its predecessor's packs. The runs above switch every 4.1 s and omit
the first 1.1 s. Forward reads of 512 KiB and `MADV_POPULATE_READ` were only in the flawed runs, and were not the best there.

## Cached reads on every Python

conda-forge's builds lack `os.RWF_NOWAIT`, so each read went to a thread, and saturate reached 9,000 samples a second instead of 18,800.
The store now calls the C library's `preadv2`. macOS, and file systems that refuse the flag, still use the threads.

**Mistake:** since that call never blocks, I first let it keep the interpreter lock, to save wake-ups. The lane's thread then waited through each
burst of reads. In six runs that alternated with 0.3.0 the put p99 was 3 to 6 ms higher. Switched within one run, it was 11.5 ms with the lock kept and 7.4 without.

## Tried without enough gain

Put p50 and p99 in ms; semicolons separate runs.

| Variant | Shape | With | Without |
|---|---|---|---|
| Two sample lanes, so that a put need not wait for a commit | Saturate | 8.4, 17.8 | 6.7, 16.9 |
| | Registry | 4.2, 18.1 | 3.7, 11.9 |
| The thread is woken once per loop iteration | Saturate | 6.9, 19.3 | 6.5, 22.3 |
| Feed and garbage in steps of 96 | Saturate | 6.8, 18.0 | 6.7, 16.9 |
| Replies of 128 KiB | Saturate | 6.0, 16.3; 6.3, 18.5 | 6.5, 22.3; 6.4, 17.0 |
| A thread switch interval of 20 µs | Registry | 2.8, 6.1 | 2.8, 7.1 |
| Reads of 8 blobs, not 26 | Registry | 3.3, 11.3; 2.6, 5.0; 2.7, 7.6 | 3.7, 11.9; 2.8, 7.1; 3.1, 8.2 |
| Replies encrypted in slices of 128 KiB (d97e4a1) | Registry | 2.8, 7.3 | 3.1, 8.2 |
| No reads at all | Registry | 3.2, 7.9 | 3.7, 11.9 |

Smaller reads gain about 0.3 ms, but triple the readers' calls and leave them a third of the bytes in flight. `O_DIRECT` took 450 µs
instead of 590 for 640 KB on an idle disk, and would send every read to the disk. Huge pages for the heap saved 4 and 5% of the loop's time, with two stores side by side.

I suspected that a busy store starves reads, since it admits one in two loop iterations. I gave reads as much time as the
other work (d97e4a1), and confined each store to two thirds of one core. Reading 256 blobs then took 24 ms instead of 32, and a put 20 ms instead of 15
on average. The readers kept up in both cases, so I dropped the idea. **That was a mistake:** with 40,000 workers on slow machines reads did
starve, and [registry.md](registry.md) has the fix. On slow machines under the registry's load they did not, so a read's wait is now bounded
([registry.md](registry.md#slow-stores-starved-the-learner)).

That run also shows more reserve than the loop's busy share suggests: the same load took 0.44 cores of the loop instead of 0.55, and 0.66 of the process instead of 0.86.

## All changes together

`benchmarks.blob_store --fsync-ms 1`, with three stores, in three pairs of runs. The flags are
`--rate 4650 --step-s 6 --disk-mb 1400 --resident-count 400000`, and `--rate 4650 --tls --write-interval-ms 0.3 --concurrent-writes 32 --disk-mb 7000`.

| Put p99, ms | 0.3.0 | Now |
|---|---|---|
| Without TLS, mostly reused packs | 7.9, 10.4, 6.0 | 6.6, 7.7, 7.1 |
| With TLS, growing stores | 23, 30, 10 | 8.8, 6.8, 9.3 |
| The same, p99.9 | 44, 58, 39 | 13, 9, 13 |

The median and the event loop's CPU time did not change.

## What is left

**The fixed cost of a put did not fall.** In the registry's shape the loop's time is 40% interpreter, 29% kernel, 15% OpenSSL and 8% copying and allocation,
and no Python function stands out. Reads are a third of it with one store down. A second process for them is the only large gain that I see. It needs its own port, or
a way to tell readers apart before the TLS handshake, and I did not build it.
