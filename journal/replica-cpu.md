# Where a replica's time goes

All figures are from `python -m benchmarks.replica`, while other jobs kept the load average between
20 and 75 on 32 cores. Latencies are therefore pessimistic and noisy; variants ran alternately.

## At Beacon's load: the cost is per batch

333 samples/s with one sample per command is about 1,150 entries/s. In a profile of the leader, the
state machine had 6% of the samples; socket writes had 23% and the hand-over to the log thread 14%.
The faster the disk, the smaller the batches and the more CPU they take.

I limited sustained load to one batch per 5 ms, after a burst allowance of 20 batches, so that a
lone client still waits for nothing. Cores for the three replicas together, three runs each:

| Disk | No limit | With the limit | Median commit, without and with |
|---|---|---|---|
| The busy virtual disk | 0.51, 0.75, 0.72 | 0.67, 0.80, 0.69 | 8 to 16 ms; 9 to 11 ms |
| tmpfs, standing in for a fast disk | 1.14, 0.92, 1.58 | 0.91, 0.85, 0.86 | 2.6 to 5.0 ms; 5.4 to 5.6 ms |

The first row nearly made me drop it: that disk was slow enough to batch by itself. I kept it
because it bounds the cost on good hardware, for at most 3 ms per commit.

### With the applier

The split ([replica-processes.md](replica-processes.md)) added wake-ups, and one batch per 10 ms paid for
them. But a reveal then waited twice, for its gateway's interval and for the leader's. `beacon`, shortened
to 100 s, in pairs that ran side by side on 16 cores each:

| Variant | Cores of ledger and gateways | Ack p50, p99 (ms) |
|---|---|---|
| Two processes per gateway, full length | 2.26 | 22, 39 |
| One process per gateway | 1.72 | 22, 36 |
| And a batch after 3 ms if it has a reveal, otherwise after 20 ms | 1.81 | 18, 32 |

Only the last two rows are a pair. In four simultaneous 70 s runs on 8 cores each, too few for valid
latencies, two processes per gateway took 2.10 cores and one took 1.74. Polling the feed every 200 ms
instead of 50 gave 1.69, which is within the noise, and was not kept. I kept the last row, because the
acknowledgement limit had less margin than the CPU limit.

## At saturation: the cost is the state machine

`--concurrency 24 --batch-size 256` gave 16,700, 15,800 and 16,100 samples/s at a load average of
20, with the leader at 0.9 cores; the best run gave 18,000 and the worst, at a load average of 45,
7,900. Every run cost the leader 50 to 57 µs and a follower about 44 µs per sample, so one leader
tops out near 19,000 samples/s on this machine. I had aimed for 20,000, and missed.

In the leader's profile `Exchange.apply` had 60%, and socket writes, mostly of replies, 19%.
The leader does about 25% more work than a follower, because it encodes and sends the results.

| Change | Result | Kept |
|---|---|---|
| Interpreter switch interval of 0.5 ms instead of 5 ms, so that the log thread gets the lock back sooner | At 10,000 samples/s, p99 45, 44, 56 ms against 70, 121, 39 ms | Yes, on weak evidence |
| Yield to the event loop between sending and applying, because uvloop defers small writes | 15,300, 16,600, 16,000 samples/s against 14,300, 17,600, 16,100: within the noise | Yes: without it, replication cannot overlap with applying |
| `gc.freeze()` and a collection threshold of 50,000 | Leader µs per sample 53, 50, 50 against 52, 52, 54 | No |
| Preallocated or zero-filled log segments (3 KB write and fdatasync, alone) | p50 0.46 or 0.36 ms against 0.56 ms for appends. Beside 265 MB/s of other synced writes: 0.56 or 0.47 against 0.71 ms, with equal p99 | No: 0.2 ms does not pay for writing every byte twice |

## Snapshots of 200 MB

`--rate-per-s 8000 --padding-mb 220`, one run each:

| Encoder | Commit p99 | Worst commit |
|---|---|---|
| A thread, which holds the interpreter lock for the whole encoding | 155 ms | 359 ms |
| A forked child | 41 ms | 82 ms |

The fork took 25 to 31 ms and the whole snapshot 1.6 to 2.0 s. The child writes to a pipe and not to
the file. That costs one copy, but every disk write stays in the process that holds the directory's
lock, so an orphan cannot write into a restarted node's directory. Full garbage collections paused
the loop for up to 86 ms while the padding was being added, and none exceeded 30 ms afterwards.
