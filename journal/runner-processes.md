# Plug-ins in child processes, and the worker's cost per sample

## Problem

Scorers hang and crash. In other systems, timeouts by signal failed in threads and made every reward
zero, and a regular expression that backtracks holds the GIL, so no thread can interrupt it. A stale
lease must also free its slot at once.

## Options

| Option | Result |
|---|---|
| Threads | Cannot be killed. Not built. |
| `ProcessPoolExecutor` | Pickles, cannot cancel a running call, and one crash breaks the whole pool. Not built. |
| One child per slot, MessagePack over pipes | Chosen for workers and verifiers. |
| Calls on the event loop | Kept for the synthetic policy in benchmarks. |

Median wall time to generate and score one synthetic 16 KB sample, on a machine at load 46 on 32 cores:

| Batch size | Inline | Child process |
|---|---|---|
| 1 | 17 µs | 337 µs |
| 64 | 12 µs | 103 µs |

A payload crosses the pipe three times, because generation and scoring are separate requests. One
request would save two copies, but a scorer's crash would then lose the whole batch's generation.

- The child sends each score as it is computed, so the first job without a reply is the one at fault.
  Generation is batched, so a crash there is isolated by bisection.
- A child took 0.5 s to start. Killing it for each cancelled call would cost more than most calls of
  the built-in policy, so a cancelled call may run for as long as a restart took.
- On Linux the kernel kills a child with its parent. Elsewhere a thread polls, which cannot end a
  plug-in that holds the GIL.

## The worker loop

The saturation benchmark runs the shipped loop, so its CPU time counts. With the inline runner, an
in-memory outbox, 16 KB samples and no TLS, three runs each on the same busy machine:

| Workers in the process | Batch size | CPU per sample |
|---|---|---|
| 250 | 1 | 274, 282 and 304 µs |
| 16 | 16 | 118, 134 and 148 µs |

Generation (12 to 17 µs) and hashing and signing (30 µs) are fixed. The rest is three frames out and
three in, or two each way when demands are shared by a batch. Apart from signing, no function of the loop
was above 3% of a profile, so I stopped there: 11,000 samples a second need 1.5 to 3.3 cores. The loop has
no task or timer per submission, and revises its demand once per iteration of the event loop.

## System time in a real run

I first wrote every sample to the outbox at once, having timed a write and a delete at 77 µs. Beside a
ledger that fsyncs on the same file system they cost far more. Now the outbox is flushed every 0.5 s
and at exit, so most samples are acknowledged before they get a file. A crash loses at most the last
0.5 s of unacknowledged samples, whose tasks are reissued. Files are not fsynced; a checksum detects a
torn one.

The children had a separate cost: glibc returned NumPy's temporaries to the kernel after every call.
They now start with higher `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_`.

System CPU seconds of `rollex up --steps 25`, in three pairs of simultaneous runs at load 47:

| Processes | Change | Before | After |
|---|---|---|---|
| The two workers | Delayed outbox | 9.0, 3.8, 1.6 | 0.7, 0.6, 0.6 |
| All runner children | Allocator thresholds | 2.1, 1.8, 1.8 | 0.3, 0.4, 0.3 |
