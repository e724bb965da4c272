# A put's path through a store

**Problem.** At 12,000 samples a second on one machine, a put took 5 ms at the median once the stores had their full size,
but 80 to 200 ms in the 20 s before that. With 40,000 workers a store's event loop used 0.6 to 0.9 of a core at 1,250 puts a
second, which was taken as the limit on the put rate.

## Roofline

Three writers of 192 MB/s each, with group commit and no network, see a p50 of 1.1 to 1.5 ms and a p99 of 2 to 6 ms on the
32-core machine (one 3 s run per variant). `O_DIRECT` gains 0.1 to 0.3 ms at the median and up to 3 ms at the p99, but would send two reads per
sample to the disk. `fallocate` and `RWF_DSYNC` change the median by 0.1 ms at most.

At the registry's load, the event loop's time is 40% interpreter, 28% kernel, 16% OpenSSL and 8% copying and allocation.
No Python function has more than a few percent. So even free Python code would leave 60% of the load.

## Method

Alternating runs on the 8-core virtual machines were useless: one commit gave a p99 of 27, 26 and 10 ms. I then ran the
variants at the same time on one machine. Each had one store with TLS, 30 connections, 4,650 samples a second, a third of
the reads, and the stand-in ledger of `benchmarks.blob_store` with 3 s steps. Compare figures within a table only.

## Unused memory is slow

While a store grew, 49% of its CPU time was the kernel's copy into the page cache. These machines return free memory to
their host, which maps it again at 250 MB/s a thread. A write of 256 KB took 1,100 µs instead of 90, so the lane's one
thread was saturated. The next pack is now extended by a hole, and up to four threads load that into the page cache.

| 12,000 samples a second, ms | Before | After |
|---|---|---|
| Put p50 and p99 in the worst 10 s; one run, with the next section's changes | 104, 249 | 9, 47 |
| Acknowledgement p99; this change alone, three alternating runs on an idle machine | 334, 67, 58 | 55, 55, 61 |

Only the first of those six runs began on a fresh machine, and it also lost the most time to its host.

Each thread loads its part with one read. That can hold a core for 90 ms on a kernel without preemption, and the event loop
sometimes waits behind it. It also makes large folios: overwriting and syncing 192 KB takes 140 µs of CPU time instead of 110.

**Mistake:** I replaced the read by `posix_fadvise` in calls of 256 KiB (b5a3ce5), and a noisy host hid that this was worse. Giving each
of the three stores its own variant showed it in one run. The cause is probably the interpreter lock, which every call takes again.

| Load of the next pack; p99 in ms, range over 10 s windows | Put, inside the store | Event-loop lag |
|---|---|---|
| None | 16 to 124 | 4 to 8 |
| One read (chosen) | 15 to 21 | 5 to 6 |
| `posix_fadvise` of 256 KiB | 25 to 35 | 9 to 19 |

In a second run, neither `posix_fadvise` of 4 MiB nor `SCHED_BATCH` for the loading threads differed from the read.

**Mistake:** every lane used four threads, so three growing stores occupied all cores of an 8-core machine. A lane now uses one thread
per 80 MiB/s. Put p99 in ms of `benchmarks.blob_store` at the registry's load, on three such machines:

| Variant | First | Second | Third |
|---|---|---|---|
| 0.2.0 | 10 | | |
| Four threads | 43, 41, 32 | 11 | |
| Threads by rate (chosen) | 8, 25, 12 | 10 | 24 |
| Zeros up to 128 MiB/s, not 32 | | 9 | 9 |

So at this rate the load may still be worse than none, and zeros look better, although they double the writes of a growing store.
I have not tried that limit with 40,000 workers. [blob-store-stages.md](blob-store-stages.md) later removed the load at this rate instead.

**The target of 15 ms at the p99 was missed.** A gateway saw 16 to 23 ms in the 10 s windows of one run at 13,500 samples a second on a
quiet host. In runs with slower fsyncs it saw 20 to 39 ms at 12,000, and 31 to 111 ms at 13,500.

The heap had the same problem. glibc returned the buffers of each burst, and the next burst faulted them in again, which made
it longer. `mallopt` now keeps up to 128 MiB. Stalls with over 500 page faults fell from 286 to 28, in one 65 s run each. The
host was busy and the runs loaded the page cache differently, so they show no change in latency.

## Commits and TLS

Each row adds to the one above; three runs at 1,160 puts a second. The latency includes the load generator's own event loop.

| Change | Event loop, cores | Process, cores | Put p50, ms | Put p99, ms |
|---|---|---|---|---|
| None | 0.54, 0.54, 0.64 | 0.76, 0.75, 0.84 | 5.4, 5.2, 15.5 | 20, 22, 55 |
| The lane's thread takes the next group without the event loop | 0.55, 0.55, 0.64 | 0.80, 0.81, 0.91 | 4.7, 4.5, 12.7 | 22, 17, 49 |
| A frame's buffers are joined before TLS | 0.54, 0.54, 0.62 | 0.80, 0.79, 0.89 | 4.6, 4.4, 11.9 | 20, 18, 40 |
| A receive buffer of 256 KiB, not 64 | 0.53, 0.52, 0.61 | 0.80, 0.78, 0.88 | 4.5, 4.2, 10.7 | 18, 16, 36 |

The first change buys latency with CPU time, because commits become more frequent. Measured from a separate process, all of
this took the p99 from 32, 34 and 28 ms to 19, 22 and 18 ms, and the process from 0.86 to 0.96 cores. **The CPU time per sample did not fall.**

## The put rate

**Wrong guess:** that the event loop's load is mostly per put. It is per byte and per wake-up, and wake-ups are shared
as the rate rises. One more put costs 35 to 100 µs. Two runs, the second on a slower host:

| Puts a second | Event loop, cores | Put p50, ms | Put p99, ms |
|---|---|---|---|
| 580 | 0.48, 0.55 | 5.4, 8.9 | 26, 35 |
| 1,160 | 0.54, 0.60 | 5.3, 9.9 | 23, 29 |
| 2,330 | 0.61, 0.69 | 5.4, 13.1 | 30, 39 |
| 4,650 | 0.70, 0.76 | 6.2, 17.4 | 33, 54 |

## Two pauses of the replica

Traces with 40,000 workers showed both. Tests cover the fixes; I did not time them separately.

- After one timeout of its feed, a store got the whole blob table. That took 318 ms in the applier and 142 ms in the replica. The
  feed now sends the missed update again.
- A leader encrypted 16 MiB of log at once for a follower that was catching up, which took 146 ms. The limit is now 2 MiB.

## Tried without gain

| Variant | Put p99, ms | Beside it, unchanged |
|---|---|---|
| Feed and garbage in steps of 128, not 512 | 30, 24, 36 | 31, 29, 53 |
| A thread switch interval of 0.1 ms | 26, 26, 72 | The same runs |
| A pause of 1 ms before each read and step | 29, 53, 47 | The same runs |
| No reads at all, which bounds the gain of a second process for them | 17, 18, 15 | 19, 22, 18 |

The first three left the median unchanged. Smaller steps may help, but by less than the spread. Without reads the event loop
used 0.12 cores less and the median fell by 1 ms, which does not pay for a shared index.

## The garbage allowance

Over 1,000 versions a node's disk grew by 219 and 237 bytes per sample, against a limit of 200, while garbage filled a fixed allowance of
128 MiB. With one pack, 32 MiB, it grew by 167 and 169. A store with more than 1 GiB of live blobs is unaffected.
