# A replica is two processes

**Problem.** One Python thread on the leader ran Raft, every client's socket and the state machine. It
took 80 µs a sample, half of that in the state machine, and so capped intake at 12,500 samples a second.
It also made every pause of the state machine a pause of replication. Followers apply the same entries,
so they paused at the same moments as the leader and a quorum could not hide it. At registry scale the
acknowledgement p99 was 1,812 ms ([registry.md](registry.md)).

## Options

| Design | Why not, or what it gave |
|---|---|
| Several Raft groups, each owning some accounts | A seal, a publication and a ban would span groups, so the promises would stop being single log entries. Its ceiling is measured in [intake-throughput.md](intake-throughput.md) |
| Acknowledge when the entry commits, before it is applied | The reply depends on bans, on competing reveals and on the version. The Raft side would have to predict all three, which is the state machine's logic written twice. Not built |
| A thread for the state machine | The interpreter lock gives it no second core |
| **A child process for the state machine** | Chosen. The order, the commands and their effects are unchanged |

The child, the applier, gets one kind of message. A *job* holds committed entries, then queries, the
store's poll and changes to the long polls, and gets one *report*. Because only committed entries enter
a job, a result is valid even if leadership has moved by the time it returns. The applier has no I/O, so
the simulator runs it with delays and stalls of its own.

## What each change gained

`rollex bench saturate`, single 12 s runs beside other jobs unless noted.

| Change | Samples/s | Ack p99 (ms) |
|---|---|---|
| Before (five minutes, alone) | 11,668 | 267 |
| The applier process | 14,060 | 513 |
| Ticks of 512 records, not 4,096, but more often | 14,169 | 236 |

The split alone made the tail worse: the leader now proposed a tick every 100 ms even while the applier
was behind, and each one could take 50 ms.

**Ticks follow the log.** A tick is proposed after every 64 KiB of commands, which is about 130 samples,
so maintenance scales with intake and needs no feedback. At 512 records the 140,000 payloads that a
registry checkpoint releases kept the applier at 100% for 2 s. At 256 they take about 12 s.

**No cyclic collector.** I first disabled only full collections. At registry scale the young ones still
took 38 to 168 ms, because a large dict that was just rebuilt counts as young, and they collected
nothing. A test now replays simulated jobs and requires that they leave no cycle.

**The allocator keeps its pages** (`MALLOC_MMAP_MAX_=0`). It went in together with the previous two, and
the three removed the stalls of 150 to 460 ms from the registry run, apart from one of 160 ms. Their gains
were not separated.

**The leader copies snapshots from a follower.** My guess was that copy-on-write faults after the fork
explained most of the 140 µs a sample on the registry's machines. A replay showed 126 µs with no fork at
all, and 12 µs for the faults ([state-machine-cost.md](state-machine-cost.md)). I kept the copy for the
tail: those 12 µs arrive in a burst, after a fork call of 16 to 33 ms. In a saturated run the leader's
applier has 380 page faults a second, and a follower's 3,600.

## What it costs

At Beacon's load nearly all CPU time is per wake-up, and a second process wakes too. Cores for the three
replicas with `python -m benchmarks.replica --rate-per-s 333 --batch-size 2`:

| Change | Cores | Commit p50 (ms) | Kept |
|---|---|---|---|
| Two processes, one batch per 5 ms | 0.86 | 5.0 | |
| One batch per 10 ms, or at 12 KiB | 0.62 | 9.9 | Yes |
| No wake-up for a command that waits for the batch timer anyway | 0.63 | 9.9 | No |
| Status and metrics every 200 ms, not 20 | 0.66 | 9.8 | No |
| A plain thread for the log instead of an executor, three alternating runs | 0.56 to 0.68, against 0.60 to 0.76 | 9.8 | Yes |

The appliers are 0.17 of the first row. Followers send theirs a job only every 100 ms.

Zero-filled log segments were tried again, beside a job that writes and deletes files: p99 1.9 ms against
2.4 ms, and the same 35 ms at p99.9. That wait is in the device.

## New ways to fail

A review found these after the simulator had passed. Each now has a test.

- **A hung applier behind a snapshot had no backpressure.** Its backlog was "unknown", which counted as
  zero, and the follower accepted 1,000 MiB.
- **Leadership alternated between two stalled appliers**, because a tie always chose the lowest node. A
  stall now passes it on in circular order.
- **A paused applier outlived a killed replica.**
- **The simulator's read check had become weaker.** It trusted the replica's count of applied entries,
  not the state that the query saw. And a planted stale read showed in only 4 of 2,000 seeds, because no
  simulated backlog reached the job limits. The limits are now drawn per seed.

Later checks found three more, all in code that came with the split:

- **The backpressure fix could deadlock.** Entries behind a received snapshot counted as backlog, which
  withheld the write that hands that snapshot to the applier. 1,000 simulator seeds passed; 22 of 100,000
  did not.
- **A leader that was elected while its applier loaded a snapshot deferred commands for ever.** Its pacer
  took the snapshot's index for a count of waiting entries. The backup test hung once.
- **The pacer could idle the applier.** It allowed 8 ms of work per batch, however far apart batches were.
  The limit is now at least two batch intervals. I expected that to restore the saturated rate, and it
  did not: see [intake-throughput.md](intake-throughput.md).

A tick's new `limit` field would be silently ignored by the previous release, since msgspec skips extra
array items. So the log format and the wire version both went up, and the two releases refuse each other.
