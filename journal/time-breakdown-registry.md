# Where the time goes with 40,000 workers

**Question.** On one 32-core machine, `registry` on one cell with per-step claims has a step rate of 0.73 and an acknowledgement p99 of 5.7 s,
but that machine is saturated. With a machine for each node, which role limits the step rate and the p99, and how many workers does one cell carry?

```
rollex bench run benchmarks/workloads/registry.toml --hosts hosts.toml --fleet-processes 2 --set fleet.protocol_only_share=1 \
  --set learner.claim_mode=per_step --set learner.rank_count=4 --set environment.ledger_disk_mb=22000
```

The machines are unselected AMD EPYC virtual machines with 8 cores: three ledger nodes, six gateways, a verifier, a learner and four for the fleet. Their network is tunnelled, with round trips of up to 2 ms, and the tunnel takes about a core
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
