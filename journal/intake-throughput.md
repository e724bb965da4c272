# Intake throughput

**Goal.** 11,000 samples a second for five minutes, twice NATS, 70% of the disk's roofline, and an
acknowledgement p99 under 50 ms at 80% load. The first two are met. The roofline is missed, and the p99 is met only on a quiet host.
The sections up to [After the split](#after-the-split) describe the replica as one process.

Figures are from `rollex bench saturate` on an otherwise idle 32-core AMD EPYC virtual machine with
Python 3.11.7, unless marked *busy*. Identical runs differ by about 10%.

## Result (commit 8583d32)

| Run | Samples/s | Ack p50, p99 (ms) |
|---|---|---|
| 300 s, saturated, one run | 11,668; slowest 10 s 10,333 | 137, 267 |
| 20 s, three runs | 11,450, 11,773, 10,028 | 138-162, 305-322 |
| `baseline`, 20 s, alternating with those | 5,291, 8,603, 8,545 | 112-429, 272-1,167 |
| 60 s, paced at 80% | 9,309 | 53, 195 |
| 20 s, paced | 4,988 | 20, 81 |
| NATS 2.15.1, one payload per request | 5,588 | |
| NATS, 56 payloads per request | 10,808 | |

## Rooflines

CPU per sample is from the 300 s run.

| Stage | Per sample | Limit in samples/s |
|---|---|---|
| Disk, three copies in reused files | 48 KB | 64,000 (new files: 31,000) |
| Store | 44 µs each | At least 23,000 |
| Gateway | 290 µs | 3,500 per process |
| Verifier | 110 µs | 9,000 per core |
| Learner | 40 µs | 25,000 |
| Load generator | 270 µs | 3,700 per process |
| **Leader's event loop** | **about 80 µs** | **about 12,500** |
| All processes | 1.07 ms | 30,000 on 32 cores |

So the run uses 18% of the disk's roofline. Even with a free leader, the cores would stop it at half.

## What each change gained

Three 12 s runs each, interleaved. Each row adds to the one above.

| Change | Runs | Median | Kept |
|---|---|---|---|
| Before | 8,853, 10,183, 9,635 | 9,635 | |
| Apply entries in slices of 16 KiB, not 128 KiB | 10,885, 11,943, 11,566 | 11,566 | Yes |
| The archiver does not decode and encode each page again | 11,921, 11,458, 11,978 | 11,921 | No: within noise |
| Frozen heap and rarer garbage collection | 11,955, 11,941, 12,365 | 11,955 | No |
| A follower applies after its fsync, not during it | 12,960, 13,045, 13,196 | 13,045 | Yes |

Both gains remove idle time, not work. The leader was 75% busy: it waited for followers, which
acknowledged only between long slices. It is now about 90% busy. The last row bounded a follower's delay
by 200 KB. That would leave a follower with a slow disk and light load stale for minutes, so the
committed bound is 50 ms of ledger time.

A repeat on the committed code, on a host whose speed drifted by 15% from round to round:

| Change | Samples/s by round | Ack p99 (ms) |
|---|---|---|
| As committed | 10,860, 10,820, 12,442 | 407, 296, 274 |
| The cheaper archiver | 11,900, 10,789, 12,839 | 474, 287, 255 |
| A follower's bound of 200 ms | 11,777, 12,080, 13,078 | 400, 258, 227 |
| Frozen heap and rarer garbage collection | 10,999, 13,928, 13,393 | 259, 205, 206 |

So the committed code falls below 11,000 on a slow host. No single row is outside the noise, but the three
together won every round, by 1% to 29%. They are the next thing to try, with the fault tests repeated.

Two earlier changes were measured together against `baseline`: 6,052-6,986 became 8,800-10,193.

- **The benchmark's learner overlaps claims with seals.** A serial learner waits for the leader twice per
  batch, and consumed 6,000 of 10,000 acknowledged samples a second. With its workers' prefetching
  also off, this gave 9,572 (*busy*, one run). It is a gain of the benchmark, not of the product, and it is
  part of the ratio to `baseline`. Claims of at most 256 samples bring the limit back: 5,600-6,400.
- **Stores check CRC32C, not BLAKE3.** BLAKE3 takes 3.1 µs for 16,384 bytes but 11.5 µs for 16,016,
  presumably because that is not a whole number of 16-chunk SIMD batches. CRC32C takes 1.1 µs. A store's event loop went from
  57% busy at 9,600 samples a second (*busy*) to 35%. Readers still recompute the digest.

## What did not help

The leader is the limit, so its log was recorded and replayed into a bare state machine. That takes 36 to
50 µs per sample (*busy*), half of it in leases, commits and reveals. The profile is flat: no function
has more than 7%. The native profile is led by dictionary lookups, allocation and deallocation, which suggests cache
misses: a sample is visited about ten times, with thousands of others in between. Hardware counters were
not available to confirm that.

| Attempt | Result |
|---|---|
| Compile the state machine with mypyc | Slower: 49 µs against 36-41 |
| Debian's optimized Python build | 48.1 µs against 47.9 |
| Transparent huge pages | 41-51 µs against 36-41 |
| Higher `malloc` trim and mmap thresholds | 11,205 samples/s against 11,442, one run |
| Thread switch interval of 5 ms, not 0.5 ms | Median 11,683 against 11,955 |
| Steps of 16,384 samples, not 65,536 | 12,351 against 11,442, one run; real steps are larger |

My wrong guess was the disk, see [blob-disk-layout.md](blob-disk-layout.md).

## Latency

At 9,500 samples a second the leader is still 85-90% busy, because smaller batches cost more per
sample. A reveal waits for its gateway's previous command and then for its own, behind seals and ticks. One run each,
with claims of 256 samples and a slower release of consumed payloads, which the committed code does not have:

| Variant | p50 | p99 |
|---|---|---|
| One command in flight per gateway | 64 | 122 |
| Followers apply after their fsync | 54 | 104 |
| Reveals in their own commands, four in flight | 45 | 90 |
| Both | 36 | 79 |

Separate reveal commands were left out: they do not reach 50 ms, and they add a command per write at light
load, where the ledger's CPU is budgeted too.

Both misses need less work on the one leader: a state machine in a compiled language with contiguous
records, or several Raft groups that each own a share of the workers. Neither was attempted.

## After the split

The state machine now has a process of its own, the applier ([replica-processes.md](replica-processes.md)),
and is cheaper ([state-machine-cost.md](state-machine-cost.md)). So is the gateway
([gateway-cpu.md](gateway-cpu.md)). The rate rose by about 40%, and both targets are still missed.

The host's speed drifted by 30% within an hour, so only the runs in one row are comparable. They
alternate, with windows of 8 to 10 s.

| Machine | Code | Samples/s | Commit f8313cd |
|---|---|---|---|
| Idle | The split and the gateway's changes (c608a91) | 13,749, 15,475, 14,481 | 10,230, 11,551, 12,143 |
| Idle | With the first changes to the state machine and stores | 13,812, 16,792, 16,758 | |
| *Busy* | e9d8ca1 | 14,923, 15,177, 10,953 | 10,927, 10,686, 8,791 |

The best is 52% of the roofline for new files and 28% of that for reused files.

| b6afe57, *busy*, 20 s of warm-up and 15 s measured, one run each | Samples/s | Ack p50, p99 (ms) | Leader's applier |
|---|---|---|---|
| Saturated | 14,724 | 119, 230 | 97% busy |
| Paced at 80% | 12,237 | 47, 186 | 88% |
| Paced at 8,000 | 7,969 | 29, 69 | 62% |

### Where the limits are

CPU per sample is from the first *busy* pair. `busiest_process_cores` in the result shows the limit.

| Role | Before, µs | Now, µs | Limit, samples/s |
|---|---|---|---|
| Three replicas with their appliers | 236 | 224 | **16,000 to 20,000**: the leader's applier takes 50 to 62 µs |
| Three stores | 172 | 181 | Not reached; each uses a core, in several threads |
| Gateways | 288 | 246 | 4,000 per process |
| Load generators | 259 | 244 | 4,000 per process |
| Verifiers | 98 | 99 | About 5,000 per verifier with one slot, set by its round trips |
| Learner | 50 | 47 | **About 21,000**, on one event loop |
| All | 1,103 | 1,041 | 31,000 on 32 cores |

So 70% of the lower roofline, 22,500 a second, needs the applier at 42 µs and the learner's reads on a
second core. 70% of the higher one exceeds what 32 cores can do with this design.

The applier's time at 18,300 samples a second, in ms per second: intake 470, seals 110, ticks 103,
verdicts 96, claims 50, taking checks 37, archiving 35, the store's feed 16. A replay of a modelled log
alone takes 42 µs a sample, or 39 µs on Python 3.14 (one pair).

At 80% of the rate the applier is still 88% busy, because smaller batches cost more per sample. A command
then takes 13 to 20 ms at the median and 30 to 45 ms at p99, behind seals of up to 16 ms. A write to the
stores before it takes 6 to 9 ms, and 18 to over 100 ms at p99. Their sum cannot stay under 50 ms.

In the first 10 to 20 s, writes to the stores take 80 to 200 ms. No single disk call took 60 ms and no
TCP timeout occurred, so they queue in the stores, presumably while every pack needs new memory pages. A
warm-up shorter than the default therefore overstates the latency.

### On an idle machine, and what the preference for acknowledgements costs

Each pair of rows alternated on an idle 32-core machine, three runs each.

| Commit | Seconds | Saturated, samples/s | Its ack p99 (ms) | Ack p99 at 80% of that | At 8,800 a second |
|---|---|---|---|---|---|
| f8313cd, which is 0.1.0 | 60 | 10,073, 11,394, 10,814 | 336, 265, 287 | 213, 150, 203 | 179, 165, 167 |
| 18716b4: the split, and cheaper state machine, stores and gateways | 60 | 15,741, 16,672, 16,099 | 228, 185, 196 | 85, 113, 85 | 44, 40, 38 |
| 18716b4 | 40 | 15,025, 16,120, 16,274 | 345, 187, 180 | | |
| cde2066: with the leader's preference for reveals, and its batch intervals | 40 | 12,959, 12,750, 13,995 | 437, 402, 358 | | |

So the work that brought the registry's p99 down to its limit ([registry.md](registry.md)) cost 20% of the
saturated rate and doubled its p99. The applier is then only 76 to 81% busy. I did not bisect the four commits
involved. My guess is that deferred claims and seals slow the learner, whose seals are serial, until admission
stops leases. I kept the preference, because the registry is the real load and saturation is three times that.
The next things to try are to defer only while the log shows that reveals really wait, and to exempt seals.

Paced, for 15 s, alternating with 0.1.0: at 11,600 a second cde2066 has a p99 of 151, 69 and 61 ms, where 0.1.0
is saturated; at 8,800 it has 36, 37 and 36 ms against 209, 207 and 184.

The five-minute run on 76e4cc5 began at 16,000 to 17,000 a second and ended at 12,000 to 15,000, for a mean
of 14,539. NATS took 6,040 in the same run.

### What partitioning could give

Several Raft groups that each own some accounts would remove the applier's limit. Before building that I
measured its best case: two independent clusters at once, which share nothing but the machine
(`--cores 20 --identity-count 500` each, 40 s, one run, otherwise idle).

| | Samples/s | Busiest applier | All cores | Disk busy |
|---|---|---|---|---|
| One cluster, two minutes earlier | 14,616 | 97% | 55% | About 65% |
| Two clusters together | 19,596 | 65% | 81% | 83% |

That is 1.34 times the rate, and 30% to 50% of the roofline for reused files as it varied that day. The
machine's cores and its disk are the next limits, so partitioning would not reach 70% here either. It
would turn every seal, publication and ban into a transaction across groups, and I did not build it. It is
the design for more than about 100,000 workers, on separate machines.

### Changes to the benchmark itself

None of these is a gain of the product, and none changed the rate measurably.

| Change | Result | Kept |
|---|---|---|
| Five verifiers, not three | With three, 18,000 samples were unverified after 20 s; with six, 1,200. One run each | Yes |
| Rarer garbage collection in its learner | Measured only together with the next row | Yes |
| Higher `malloc` trim and mmap thresholds in every process | With the row above: learner 41 to 44 µs against 45 to 52, verifiers 108 to 112 against 126 to 135; rate 15,146 to 16,686 against 13,812 to 16,792 | No |
| Five open claims, not three | The learner still trailed the acknowledgements | No |

## Maintenance fell behind

[acknowledgement-latency.md](acknowledgement-latency.md), [short-commands.md](short-commands.md) and
[blob-store-commits.md](blob-store-commits.md) describe most of what changed for 0.3.0. Runs of 30 s then gave 17,300 samples a
second. But five minutes gave 16,622, with a dip to 11,500 about every 40 s, and on a second machine the same commit was
slower than 0.2.0.

The dips were fsyncs of 25 ms instead of 2, so I first blamed the host's disk. A log of the nodes' status showed something else: the
snapshot grew from 17 to 101 MB in 110 s. Ticks release consumed samples, and one was due per so many bytes of log. That assumed
490 bytes a sample where this load has 350, and dropped the remainder at each tick. So ticks released only about 11,000 samples a
second. The rest stayed pinned, and the stores never stopped growing into new files. 0.2.0 had the same fault. My traces had shown
it from the first run, as 6 archived pages a second where 8 were due, and I had not noticed.

A tick is now due per 100 reveals, and the snapshot stays at 24 MB.

| Five minutes, one run each | Samples/s | Slowest 10 s | Ack p99, worst (ms) | Cores of the stores | NATS |
|---|---|---|---|---|---|
| Ticks by bytes (488edb7) | 16,622 | 11,450 | 407, 1,152 | 3.43 | 5,108 |
| Ticks by reveals (1101041) | 18,672 | 16,839 | 134, 205 | 2.82 | 5,547 |

Each pair of rows below alternated on an otherwise idle machine. 0.2.0's benchmark has three open claims, not five.

| Code | Saturated for 40 s | Its ack p99 (ms) | Ack p99 at 12,800 a second |
|---|---|---|---|
| 0.2.0 | 13,640, 13,195, 14,360 | 350, 355, 414 | 68, 72, 61 |
| 488edb7 | 11,783, 12,971, 13,261 | 511, 448, 449 | 567, 275, 386 |
| 0.2.0 | 14,307, 13,591, 12,141 | 393, 465, 496 | 51, 69, 58 |
| 1101041 | 16,000, 16,564, 16,910 | 132, 132, 130 | 50, 55, 47 |

Verifiers were close to a limit too, set by their round trips to a busy ledger. Each change alternated within one short run:

| Change | Verifiers | Consumed per second | Kept |
|---|---|---|---|
| Four times as many open audits, if they are short | 3 | 13,959 to 14,898, but audits had kept up anyway | No |
| The 50 ms between two takes include the command's latency | 2 | 7,233 to 8,083 | Yes |
| Twice as many open rescores | 2 | 7,233 to 9,649 | Yes |

The rate is now 85% of that run's roofline for new files. I do not count that as the target: the stores reuse their files, and
on the second machine, whose disk appends faster, it is 51%. At 80% of the rate the p99 is 52 to 54 ms, with the applier 87 to 89% busy.

## Another look at the roofline

For 0.4.0 I profiled the saturated leader's applier again, at 18,600 samples a second. Its time is 15% reveals, 15% ticks, 14% leases, 9% seals,
8% verdicts, 14% decoding and encoding, and 5% kernel. No line of the state machine has more than 3%.

| Option | Gain | Why not |
|---|---|---|
| Python 3.14 with profile-guided optimization | 20,612 samples/s against 19,202, one pair | It is the operator's choice, so the figures stay on 3.11 |
| Stores, not the state machine, track each retained payload | At most 8%, by the profile | It rewrites the rule by which stores delete data |
| One map for pinned and retained payloads | About 5%, by the profile | A new snapshot format |
| Followers run the archiver | None for the applier; 13% of a core in the Raft process | That process is not the limit |

Together they would give about 23,000 a second. 70% of the roofline for reused files is 43,000, which is more than the machine's cores allow,
so I built none of them.

The first run on that Python gave only 9,000 a second. That build lacks `os.RWF_NOWAIT`, so stores read every cached blob on a thread.
Trying a faster interpreter thus found a fault that halved the rate for its users.
