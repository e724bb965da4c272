# Where the time goes with 40,000 workers

**Question.** On one 32-core machine, `registry` on one cell with per-step claims has a step rate of 0.73 and an acknowledgement p99 of 5.7 s,
but that machine is saturated. With a machine for each node, which role limits the step rate and the p99, and how many workers does one cell carry?

**Answer.** The leader's applier limits the step rate and the fleet's size. After the changes below, the step rate is 0.92 to 0.95 and the p99 0.22 to 0.57 s, so both targets (0.97 and 100 ms) are **missed**.
One cell is saturated by 60,000 workers, and oscillates with 160,000. No history check found a violation.

```
rollex bench run benchmarks/workloads/registry.toml --hosts hosts.toml --fleet-processes 2 --set fleet.protocol_only_share=1 \
  --set learner.claim_mode=per_step --set learner.rank_count=4 --set environment.ledger_disk_mb=22000
```

In the first table, the machines are unselected AMD EPYC virtual machines with 8 cores: three ledger nodes, six gateways, a verifier, a learner and four for the fleet. Their network is tunnelled, with round trips of up to 2 ms, and the tunnel takes about a core
on a ledger node. They share hosts: one loop took from 10 to 23 ms on them. Honest workers are [protocol-only](protocol-only-fleet.md), so weight delivery is modelled.
`python -m benchmarks.machine_trace` ran on each machine, and py-spy on the servers.

## First table

One valid run of `a8d11415` at full size, with both faults and no violation in 2.4 million samples. The window is 90 to 360 s.

### The time and its limit

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| A step | **38.5 s**, a step rate of 0.78 | 30.04 s | 30 s of training. Payloads are read ahead, so only a seal and a publication remain: about five replicated writes of 5 ms, and 1.4 MB of IDs each way |
| The part that is not training | **8.5 s** | 0.04 s | |
| Reveal to acknowledgement: p50, p99 | **85 ms, 4.1 s** | 10 ms | Four round trips of 2 ms (worker, stores, leader, followers) and two fsyncs of 1 ms |
| Server CPU time per sample | **3.9 ms** | 0.12 ms | TLS, signatures and hashes alone |

### Phases

Seconds since a publication: the median over versions 2 to 8, with the worst in parentheses.

| Phase | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Announcement, by worker | 2.0 (2.5) | 3.6 (4.4) | 4.1 (5.2) for 99% | Waiting: announcements are paced. The very last are new arrivals |
| First use of the weights, by worker | 5.9 (6.7) | 8.1 (11.7) | 10.6 (13.0) | The model's delay after the announcement |
| **Seals, by sample** | **2.7 (14.5)** | **6.4 (18.4)** | **7.7 (19.6)** | Waiting for the leader's applier. The ranks ended within 1.5 s of each other |
| Training and the new weights | | | 30.1 after the last seal | |
| The publication call | | | 0.16 (0.24) long | |

| Request, in ms | Typical | 90% | 99% | Why the last were last |
|---|---|---|---|---|
| **Reveal to acknowledgement** | **85** | **680** | **4,140** | Of the slowest 1%, 78% came while the leader forked a snapshot during a step's seals, and 22% in a stall of all puts during the rebuild |
| Of that, the write to two stores (histogram bounds) | 15 | 75 | 1,000 | That stall, and a gateway that lost 3.7 of its 8 cores to its host |
| Of that, the command (histogram bounds) | 30 | 500 | 1,000 | Waiting for the applier |
| Acknowledgement to the rescore's verdict | 193 | 1,090 | 6,210 | Two commands, which wait for the applier |
| Acknowledgement to the audit's verdict | 5,150 | 11,400 | 36,800 | More work: long samples |
| Acknowledgement to seal, with the claim and the read | 40,000 | 70,900 | 108,000 | Waiting for the group and for the step. Claims and reads run during training |
| A seal of up to 2,048 samples | 190 | 555 | 1,960 | Waiting for the applier |

### Computing, sending, disk and waiting

Shares of the window for each process's main thread. Time on a core and in the run queue is the kernel's count. The profile splits the former into sending (sockets, TLS and the event loop) and computing. Disk time is that of the writing thread, which runs beside the main one.

| Role | Computing | Sending | Waiting for a core | Waiting for work | Disk | µs per sample, all processes |
|---|---|---|---|---|---|---|
| **Applier, mostly the leader's** | **0.76**, with its snapshots | 0.02 | 0.01 | 0.21; **none for 6 to 18 s after a publication** | | 506 |
| Raft, on that node | 0.09 | 0.27 | 0.02 | 0.62 | 0.34 | 211 |
| Store | 0.11 | 0.34 | 0.02 | 0.53 | 0.39 | 473 |
| Gateway, 30 processes | 0.18 | 0.15 | 0.02 | 0.65 | | 2,190 |
| Verifier, 4 processes | 0.30 | 0.11 | 0.01 | 0.58 | | 368 |
| Learner, 4 ranks, both threads | 0.07 | 0.06 | 0 | 0.87: training, and seals | | 114 |

A ledger node received 74 MB/s and wrote 80, with its disk busy a fifth of the time.

### What it shows

**One thread is busy, and all else waits for it.** Between publications the leader's applier takes 0.52 cores, and acknowledgements take 45 to 65 ms. A publication then gives it the step's seals, their consumption, the release of the checkpointed
payloads and 40,000 reservations on the new version at once. A rank seals 17 to 33 batches in turn, and each waits for the whole queue. Seals that end within 2 s escape most of this, as in step 1; otherwise they take 6 to 20 s.

Three other causes decide the p99:

- **Snapshots.** A fork makes the leader look slow, so leadership moved at each of the first four snapshots, with a stall of 0.5 to 2.5 s each.
- **Receipts of lagging nodes.** A receipt's lifetime counted from its node's applied time. With both followers over 5 s behind, gateways took their receipts for stale, and repeated every put until one had caught up.
- **Catching up.** The emptied node's applier was 50 s behind after its snapshot, and needed 95 s to close that.

## Second table

The same command at `6c1139a6`, with six fleet machines: one valid run, with no violation, which missed only the p99 among the workload's own criteria. In parentheses is `eaf3ed6d`, which has the same ledger and learner, on servers
that I chose for low steal. That run is **void**, because a fleet process had a scheduling delay of 160 ms.

| | Measured | Limit | First table |
|---|---|---|---|
| A step | **32.7 s** (31.5), a step rate of 0.917 (0.952) | 30.04 s | 38.5 s |
| The part that is not training | **2.7 s** (1.5) | 0.04 s | 8.5 s |
| Reveal to acknowledgement: p50, p99 | **68 ms, 566 ms** (61, 266) | 10 ms | 85 ms, 4.1 s |
| Server CPU time per sample | **3.6 ms** (3.3) | 0.12 ms | 3.9 ms |

| Phase, in seconds since a publication | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Announcement, by worker | 2.1 (2.1) | 3.7 (3.7) | 5.1 (5.8) | Waiting: paced |
| **Seals, by sample, in the median step** | **0.9** (0.7) | **1.5** (1.0) | **1.9** (1.3) | Waiting for the applier |
| The same in the worst step | 2.2 (0.8) | 5.4 (1.6) | 7.7 (2.1) | A fault: it came during the rebuild, with the leader's applier at 0.96 cores for 9 s |
| The publication call's own duration | 0.20 (0.15) | | 0.70 (0.33) | Waiting for the applier |

| Request, in ms | Typical | 90% | 99% | Why the slowest tenth were last |
|---|---|---|---|---|
| Reveal to acknowledgement | 68 (60) | 123 (98) | 558 (261) | 80% waited, and 20% overlapped a fault |
| Verification | 203 (170) | 5,150 | 15,700 | 72% more work: an audit |
| Verdict to seal, with the claim and the read | 38,900 | 75,100 | 105,000 | 97% waited for their group |
| A seal | 59 (40) | 157 (93) | 591 (156) | 97% waited for the applier |

The report's `time_shares` for the busiest process of each role. Threads overlap, so a row can exceed 1.

| Role | Computing | Kernel, mostly sending | Disk | Waiting for a core | Waiting | µs per sample, all processes |
|---|---|---|---|---|---|---|
| **Applier** | **0.79** | 0.09 | 0.03 | 0.01 | 0.11 | 477 |
| Raft | 0.33 | 0.13 | 0.05 | 0.01 | 0.62 | 224 |
| Store | 0.55 | 0.40 | 0.25 | 0.03 | 0.35 | 477 |
| Gateway | 0.29 | 0.06 | 0 | 0.03 | 0.64 | 1,930 |
| Verifier | 0.43 | 0.03 | 0 | 0.01 | 0.53 | 400 |
| Learner | 0.10 | 0.02 | 0 | 0 | 0.96 | 104 |

## Every run with 40,000 workers

Runs with the same letter had the same ledger machines. Two tests often ran at once, on separate machines. Steal on one server ranged from 0 to 5 of its 8 cores and changed by the minute, so single runs show only large differences.
*Short* runs ended after 240 to 400 s and had no history check. A **void** run had a fleet process with a scheduling delay of 55 to 160 ms.

| Source | Ledger | Remarks | Step rate | p50, p99 (ms) | CPU (ms) |
|---|---|---|---|---|---|
| `a8d11415` | A | Valid | 0.778 | 85, 4,137 | 3.9 |
| Hashing counts as training | A | Short, void, no faults, 18 gateway processes | Steps of 31.6, 32.1 and 39.5 s | 56, 1,780 | |
| `1da831a8`: cheap seals, no fork on the leader, receipts | A | Void | 0.925 | 63, 266 | 3.6 |
| All session updates wait | A | Short, valid | 0.924 | 67, 488 | 3.6 |
| `2f0556bc`: a steady limit on waiting samples, cheaper gateways | A; B | Short, 18 gateway processes; void; valid | 0.934; 0.941 | 58, 259; 54, 1,048 | 3.3 |
| Session updates without reveals wait | A; B | The same; void; valid | 0.948; 0.939 | 51, 327; 65, 303 | 3.2; 3.4 |
| `5aee1e93`: background claims | C | **Shipped workers** on 22 machines, void. Token efficiency 0.958 | 0.951 | 63, 223 | 3.6 |
| All intake waits | C; D | Short, valid, no faults, 24 gateway processes | 0.960; 0.957 | 53, 503; 60, 995 | 3.3; 3.4 |
| `eaf3ed6d` | C | Void | 0.952 | 61, 266 | 3.3 |
| `a8d11415` again, next on the same servers | C | Void | 0.815 | 73, 726 | 3.6 |
| `6c1139a6` | E | Valid | 0.917 | 68, 566 | 3.6 |

## Each change

[step-end.md](step-end.md) has the state machine's changes.

| Change | Gain |
|---|---|
| The benchmark's per-step learner hashes payloads during its 30 s of training, as the streaming one did, and no longer between seals | This corrects the benchmark, and is no gain of the system. A rank's time between seals fell from 1.1 to 0.3 s a step. It accounts for up to 0.025 of every step rate after `a8d11415` |
| A sample's receipt counts from the last committed entry | With 80,000 workers, puts took 4 to 7 s for 25 s whenever both followers lagged. Afterwards their mean stayed under 0.14 s. That run also had the cheaper seals |
| A step with spare capacity claims its expiring groups in the background | Two pauses between seals, of 0.15 to 0.2 s together, are gone from each step |
| 18 gateway processes instead of 30, by configuration | The p50 falls by about 10 ms, because each writes more often. Gateways' CPU time fell by 3 to 8% |

### What failed

Under load, the queue is in the log, where nothing can pass it. So I made commands wait in the leader while its applier had a backlog of 10 to 20 ms.

| What waits | Result |
|---|---|
| Every command with a session update, for up to 1 s | Most reveals travel with one, and waited up to 0.8 s at publications. With 80,000 workers every update reached the limit, so the order was as before |
| Only those without reveals (`aa2a1184`) | No gain: in each of the two pairs, the run with less steal had the higher step rate |
| All intake, for up to 5 s (`0ceaffa5`) | At most 0.3 s a step, for a p99 of 0.5 to 1 s. With 80,000 workers, a rank's time in seals fell from 15 s a step to 3 to 6 s, but the p50 rose from 0.9 to 7 s and verification fell 100 s behind, on a verifier with 3.5 cores of steal |

I had expected reads or the ranks' own computation to delay the step. Reads are off its path, and a rank computes for about 10 ms per seal. I did not reduce the CPU time of the stores, the verifier or the learner.

## More workers

`full-cell`, scaled down, with streaming claims and a disk limit of 22 GB, which is all that the machines had. Each row is one run with both faults and the history check. The 80,000 rows and the first are measured before the faults.

| Workers, source | Acknowledged of offered samples/s | Token efficiency | Step rate | p50, p99 | How it behaves |
|---|---|---|---|---|---|
| 60,000, `af388ed9`, void | 6,880 of 6,900 | 0.971 | 0.980 | 90 ms; 5 s with the faults | The applier takes 0.8 to 0.97 cores. After the leader's loss, the slower survivor paced the commits |
| 60,000, `eaf3ed6d`, void | 6,570 of 6,900 | 0.934 | 0.928 | 0.34 s, 8.4 s | Saturated throughout, and levels off. Recovery took 31 s |
| 80,000, before the changes | 7,000 of 9,200 | 0.732 | 0.871 | 7.5 s, 39 s | Puts stall on stale receipts |
| 80,000, `1da831a8` | 8,290 of 9,200 | 0.836 | 0.914 | 0.85 s, 7.7 s | The learner takes only 6,300 a second. At 215 s intake falls, to 1,450 a second, and it recovers by 260 s |
| **160,000**, `9f4f17bf`, void, 420 s | 4,530 of 18,400 | 0.137 | 0.410 | 3.8 s, 22 s | **It oscillates:** 8,500 a second until the disks fill, none for about 80 s, and then the same again |

Commands take 2 to 3 s with 160,000 workers. A rank has one seal in flight, so the learner falls behind the intake. The stores then filled their disks and refused puts, until a checkpoint had released 750,000 samples, which took 50 s.
Workers stayed connected, and no promise was broken. Per-step claims were not run above 40,000 workers.

**A slow follower lengthens a failover.** A follower whose applier cannot keep up falls behind without limit, and the other two commit without it. In two short runs with 80,000 workers, with and without the last experiment above, one had 3 to 4 cores of steal and was 60 to 70 s behind.
After the leader's loss, nothing was acknowledged for 60 to 80 s, until it had applied its backlog. In a third, with the first experiment, both followers were saturated, and the gap was 11 s.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 160,000 workers | One Python thread applies every sample on every node | It takes 0.5 cores between publications with 40,000 workers, and saturates at 7,000 to 8,500 samples a second. Its profile is flat: reveals 15%, verdicts 14%, leases 13% |
| Step rate 0.97, so 0.93 s beside training | 72 seals share that thread with the intake and the new version's reservations | They end after 0.5 to 0.9 s until samples can expire, and after 0.8 to 1.4 s in a later step without a fault. The publication takes 0.1 to 0.2 s more |
| p99 of 100 ms | A reveal waits up to 45 ms for its process's next write. Publications, the rebuild and steal add the rest, and no worker leaves a gateway that is merely slow | The p90 is 98 to 121 ms. One gateway with 4 to 5 cores of steal kept its workers, and raised a run's p99 to 1 s |
| 1.5 ms of CPU time | Gateways | They alone take 1.7 to 2.1 ms |
| A short rebuild | The emptied node's applier has little spare time | It starts 50 to 60 s behind, and needs about 100 s to catch up |
