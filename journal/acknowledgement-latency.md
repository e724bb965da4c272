# Acknowledgement latency under heavy load

**Problem.** At 80% of its saturated rate, 0.2.0 had an acknowledgement p99 of 61 to 151 ms, against a limit of 50.
Its leader's preference for reveals also cost a fifth of the saturated rate.

## Method

A tracer outside the repository stamped every fourth reveal and every command at each stage of `rollex bench saturate`.
The machine's speed drifts more between two runs than most changes gain. So the tracer also switched the constants
under test every 4 s, in all processes at once, and each table below is one run of 32 to 64 s. Other jobs ran on 8 of
the 32 cores. Latencies are the gateway's own, which are 3 to 8 ms below the worker's.

## Where the time went

0.2.0 at 12,000 samples a second:

| Stage | p50 (ms) | p99 (ms) | Mean in the slowest 2% (ms) |
|---|---|---|---|
| Waiting for a write | 0.9 | 27 | 24 |
| The write to two stores | 5.5 | 77 | **73** |
| Waiting for a command | 0.3 | 16 | 3 |
| The command | 12.2 | 24 | 15 |

I had blamed the applier's queue. But the slowest 2% all fell in the window's first two seconds, while the stores still
grew and every write touched memory that the virtual machine had never used. After that, 0.2.0 had a p99 of 40 to 45 ms.
[blob-store-latency.md](blob-store-latency.md) has that fix. The rest of this entry is about the command.

## The pacer

Only the leader can let a reveal pass other work, by holding that work out of the log. A held command reaches the
applier one commit later, which takes 7 ms on average and 17 ms at p90, including the wait for the previous fsync. So the
leader keeps a *window* of work ahead of the applier. A small one idles it, and reveals wait behind a large one.

0.2.0 charged every entry one mean cost, although a seal took 30 times as long as a small intake, and corrected the
resulting drift from the backlog. The pacer now charges an entry by its kind and size, from its proposal until its report,
so it cannot drift. A job also ends after its reveals: their results used to wait for whatever shared the job.

Saturated; *w* is the time in ms that the oldest held command has waited:

| Run | Window (ms) | Acknowledged per second | Applier busy | Command p50, p99 (ms) |
|---|---|---|---|---|
| 1 | 4 + *w* / 4 | 15,200 | 81% | 22, 57 |
| 1 | 2 + *w* | 17,082 | 88% | 28, 61 |
| 1 | Unlimited | 17,790 | 90% | 38, 71 |
| 2 | **2 + √(6 *w*)** | 15,617 | 86% | 24, 56 |
| 2 | 2 + √(12 *w*) | 15,990 | 89% | 28, 58 |
| 2 | 2 + √(24 *w*) | 17,065 | 89% | 31, 59 |
| 2 | Unlimited | 16,411 | 92% | 44, 86 |

At 13,500 samples a second:

| Window (ms) | Other operations in a command with reveals | Command p50, p99 (ms) | Whole p99 (ms) |
|---|---|---|---|
| Unlimited | Any number | 22, 82 | 96 |
| Unlimited | At most 16 | 16, 47 | 67 |
| 2 + *w* | At most 16 | 16, 33 | 66 |
| 4 + *w* / 4 | At most 16 | 14, 32 | 55 |

So the lost rate was an idle applier, and not deferred seals as I had guessed. A better estimate does not remove the
trade-off: at 80% load the slow acknowledgements come from the half seconds in which the host slows the applier, and it is
saturated then too. The square root is wide enough at saturation and still holds back a backlog of seconds. I chose its
smallest factor, at 5 to 12% of the saturated rate, because no fleet runs at saturation and the registry's p99 was 7 ms
lower with a factor of 4 than of 16.

**Mistake, found in review.** I had dropped 0.2.0's allowance for slow commits, expecting the growth to replace it. In a
model with 200 ms commits, held commands then waited 7 to 13 s beside an applier that was up to half idle. The window now also
grows with the measured duration of a commit beyond 10 ms.

## Applying before the commit

The leader could send an entry to its applier when it proposes it, and hold the report until the entry commits. Applying
then overlaps replication, and the window need not cover a commit. Commit 68ec392 is a prototype. At 13,500 a second:

| Design | Window factor | Command p50, p99 (ms) | Whole p50, p99 (ms) |
|---|---|---|---|
| After the commit | 16 | 10.9, 44 | 20.0, 65 |
| After the commit | 4 | 10.6, 27 | 20.1, 52 |
| Before | 4 | 7.7, 26 | 16.7, 49 |
| Before | 1 | 7.8, 20 | 16.9, 44 |

It gains 3 ms at the median and 3 to 8 ms at p99. But a deposed leader has then applied entries that its successor
replaces, and must load its snapshot and apply its log again. At registry scale I estimate 30 s in which the cluster has no
spare node, after every pause of a leader. I reverted it.

## Smaller changes

| Change | Result | Kept |
|---|---|---|
| Four commands with reveals in flight for each gateway process, not one | Wait for a command: p90 12 ms to 0.7, p99 20 ms to 3 (two runs) | Yes |
| Four writes in flight, not two | Wait for a write: p90 12 ms to 4.6, p99 28 ms to 15 (the same two runs) | Yes |
| 16 reads of one call in flight, not six | Reading 2,048 payloads from saturated stores: 394 ms to 195, measured with 24 | Yes |
| Ticks of 128 records, twice as often | Not separated | Yes |
| The leader pauses between the chunks of a snapshot that it copies | Not separated. The slow seconds that prompted it turned out to be the archiver's | Yes |
| Each applier pinned to a core | 81% busy to 78%; command p99 31 ms against 32 | No |

## From 0.3.0 to 0.4.0

0.3.0 still missed the limit, with 52 to 54 ms. I had blamed the applier, but a new trace put only a quarter of the time there.
The rest was spread over seven queues. The same code at 15,000 samples a second gave a p99 of 36 ms and, twelve minutes later, 76 ms.
So the tracer now switched variants every 0.7 s; the earlier 4 s was too close to the 4.4 s between publications. Each row is one run, and
only its own figures are comparable. They are the worker's p50, p90 and p99 in ms, at about 15,000 a second.

| Change | Without | With | Kept |
|---|---|---|---|
| The log overwrites zeros (the gateway's latency; 4 s turns) | 24, 35, 47 | 20, 30, 42 | Yes |
| 4 ms between small writes, not 15 | 19, 29, 39 | 19, 26, 34 | Yes, while writes are large |
| Signatures are checked in slices of 0.2 ms | 29, 44, 57 | 28, 41, 53 | Yes |
| A window factor of 3, not 6, at 16,500 a second | 33, 48, 64 | 31, 45, 56 | Yes |
| Other results are delivered in such slices too | 28, 41, 53 | 29, 41, 56 | No |
| Commits in their own commands of 16, several in flight | 19, 26, 34 | 19, 27, 34 | No |
| A scheduler slice of 0.2 ms for replicas and stores | 28, 42, 64 | 27, 40, 54 | No |
| The same threads at nice -10 | 35, 53, 77 | 35, 50, 66 | No |
| The same threads at real-time priority | 35, 53, 77 | 34, 58, 142 | No |

- **Zeros.** [replica-cpu.md](replica-cpu.md) had rejected them for a gain of 0.2 ms, measured beside a third of this disk load. Beside
  750 MB/s an append's fsync takes 1.4, 3.6 and 7.1 ms, and an overwrite's 0.6, 1.9 and 4.2. A command waits for two of them, and the
  pacer's window follows. The log's 5 MB/s are now written twice. Released readers stop at the zeros as at a torn frame.
- **Small writes.** Replies to commits come in batches, so reveals do too. A burst was written at once, but its last payloads waited for the whole
  interval: the wait's p90 was 3 ms and its p99 15. The shorter interval adds 9% to the writes here, and none where they average
  under eight payloads, as in `beacon` and `registry`.
- **Signatures.** At 78 µs each they are 29% of a gateway's time, and a burst of commits delayed the replies that reveals waited for.
  Skipping the check, which bounds the gain, gave 25, 37 and 49 against 28, 42 and 64.
- **The window.** In a saturated run the smaller factor gave 19,061 samples a second against 19,476.
- **Wrong guess:** that smaller bursts would shorten every stage. With 11 payloads per write instead of 29, a write took as long, because a store
  merges whatever arrives during its fsync. The extra commands took 9 points of the applier's time.
- **Scheduling.** A replica's log thread spends 28% of its time runnable but not running, on a machine that is a third idle.
  Real-time priority halved the median commit, and starved other processes. The short slice gains 0.5 ms per commit, but needs Linux 6.12 and a
  raw system call, and a negative nice value needs a privilege.

All of 0.4.0, with the stores' changes, at 80% of each run's own saturated rate. The first two rows alternated:

| Code, machine | Saturated, samples/s | p50 (ms) | p99 (ms) |
|---|---|---|---|
| 0.3.0, one with priority on its host | 15,257, 16,503, 15,688 | 28, 38, 30 | 82, 85, 63 |
| 0.4.0, the same | 16,480, 16,217, 15,925 | 22, 23, 20 | 56, 44, 39 |
| 0.4.0, the machine of the tables above, in a slow hour | 14,890 | 25, 35, 25 | 50.3, 92, 52 |

So the p99 is nearly halved, but the limit held in only two of six runs.

One `beacon-faults` run of that hour also missed its 50 ms, with 52. I had run `beacon` beside it to save time. Of its 1,584 slow acknowledgements, 1,211 fell in nine
seconds, and the other cluster, which had no fault, had 610 in the same seconds. One run of that seed alone then gave 38 ms.

**Not built: acknowledging at the commit, before the applier.** The Raft process could do that for a sample whose task has never had another
lease, if no ban, release or publication is unapplied. But it would repeat the state machine's rules where a mistake loses an
acknowledged sample. And a real fleet reissues more than 1% of its tasks, so its p99 would still be the applier's.

## What is left

A write to the stores takes 7.4 ms at the median and 20 ms at the p99. In its slowest 5%, 15 of 19 ms are a store's own write and the one before
it. Each takes 32 µs per payload, because all three stores write the same burst to one disk at the same moment.

In the 22 slowest quarter seconds of a run, either processes of every kind stalled together for 15 to 50 ms, or the applier
ran at as little as half its usual speed. Neither coincides with publications. Both look like the host's scheduling, which I
cannot observe.

The write and the command are two fsyncs in sequence. Overlapping them would save about 7 ms, but the log would then
name payloads that may never become durable, which repair and recovery would have to tell from lost ones. Not built.
