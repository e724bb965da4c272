# What three ledger machines carry with several cells

**Question.** One cell leaves six of each ledger machine's eight cores idle. With two or three cells on the same three machines, what are the step rate and the acknowledgement p99 at 40,000 and 80,000 workers,
what rate is sustained, and what happens at twice that? A 32-core machine cannot answer: the fleet and the gateways of 40,000 workers alone saturate it.

**Answer.** Three cells carry 80,000 workers within the targets, where one cell saturated. Beyond that the machines' cores and their 22 GB disks are both near their limits, and the rate is not steady.

| Row | 0.7.0 | Target | Now | |
|---|---|---|---|---|
| 40,000 workers, per-step claims: step rate; acknowledgement p99 | 0.917; 566 ms. 0.947; 868 ms in a new run | 0.97; 250 ms | 0.963; 314 ms | **Missed** |
| 80,000 workers, streaming claims | 0.91; 7.7 s, before the faults | 0.95; 600 ms | 0.970; 434 ms | Met in one valid run. An earlier source on a slow machine had 0.835; 11.6 s |
| Sustained samples a second | 7,000 to 8,500 | 15,000 | 9,160, with all that was offered taken; 11,560 on average under overload | **Missed** |
| Twice the capacity: the worst minute, as a share of the best; p99 | 0.53 on average, with stops of 80 s; 22 s | 0.9; 2 s | 0.56 from the third minute on, with no stop; 4.3 s | **Missed** |
| Failover with one slow follower | 60 to 80 s | 5 s | 0.5 s in [its reproduction](bug-253-lagging-follower.md); 3.3 s at full size | Met |

## Method

```
rollex bench run benchmarks/workloads/registry.toml --hosts hosts.toml --fleet-processes 2 --set fleet.protocol_only_share=1 \
  --set environment.ledger_disk_mb=22000 --set learner.claim_mode=per_step --set learner.rank_count=4
```

For larger fleets, the workers, accounts, verifier slots, egress and batch limits are scaled together, and eight ranks on two machines stream. 80,000 workers had 9 gateways and 2 verifier hosts, and 130,000 had 12 and 3.
*Overload* is 130,000 workers at twice the speed, which offer 30,000 samples a second. In every run, the machine of cell 0's leader is lost with all its nodes and disks for 30 s, and later a gateway.
Only the last run with 40,000 workers has the workload's full 540 s. The others took 240 to 450 s.

The machines are 8-core AMD EPYC virtual machines with a tunnelled network, which takes about a core for each 130 MB/s. Their hosts take up to 5 of the 8 cores, changing by the minute.
From the second series on I chose ledger machines that had little steal in an 8 s probe. Every row is one run, and steal decides more than most changes do, so only large differences mean anything.

## Every run

| Workers, cells | Source | Samples/s | Step rate | p50; p99 (ms) | Remarks |
|---|---|---|---|---|---|
| 40,000, 1 | 0.7.0 | 4,580 | 0.947 | 90; 868 | Ledger machines A |
| 40,000, 2 | `91b8c2dc`, void | 4,580 | Steps of 31.1 to 35.6 s | 70; 1,883 | **Shared machines alone.** The window had the first step |
| 40,000, 3 | `91b8c2dc`, void | 4,590 | Steps of 31.7 to 33.8 s | 94; 348 | The same |
| 40,000, 2 | `06dd794e` | 4,590 | 0.964 | 93; 388 | A |
| 40,000, 1 | `06dd794e` | 4,240 | 0.821 | 207; 5,465 | A. The fastest machine was lost, and a survivor had up to 3 cores of steal |
| 40,000, 2 | `716500ad` | 4,570 | 0.899 | 70; 1,160 | B. A survivor had 5.5 cores of steal |
| 40,000, 1 | `0127ba01` | 4,580 | 0.967 | 72; 690 | B |
| **40,000, 2** | `ebfaf09d` | 4,590 | **0.963** | **59; 314** | B |
| 80,000, 3 | `91b8c2dc`, void | 9,020 | 0.937 | 165; 8,324 | **Shared machines alone** |
| 80,000, 3 | `d1e01660`, void | 7,100 | 0.835 | 493; 11,600 | The two survivors had 4.2 and 2.1 cores of steal. The longest gap was 3.3 s, with a follower 30,000 entries behind |
| **80,000, 3** | `0127ba01` | 9,160 | **0.970** | **89; 434** | Whole groups 0.57, for lack of disk space |
| 130,000, 3 | `91b8c2dc`, no check | 14,800 at first, then 4,200 to 14,500 | | | **Shared machines alone.** Two disks stalled |
| 132,000, 3, with steps of 20 s | `ebfaf09d`, void | 8,240 | 0.682 | 168; 3,414 | 10,000 a second before the fault, and 3,100 to 5,500 for 90 s after it. **One step took 91 s** around the machine's loss; the likely cause is [bug 423](bug-423-step-runs-until-full.md) |
| Overload, 3 | `06dd794e`, void | 11,320 | 0.827 | 904; 11,718 | 2,300 to 17,600 in a cycle of 110 s. Two reports of P4b: [bug 418](bug-418-slow-audits-delay-a-ban.md) |
| Overload, 3 | `716500ad`, void | 9,430 | 0.884 | 134; 3,933 | Paced at the disk limit: even, but too low |
| **Overload, 3** | `ebfaf09d` | 11,560 | 0.954 | 188; 4,286 | In thousands, for each 30 s: 20.9, 17.0, 6.2, 5.7, 8.6, 9.7, 12.1, 14.4, 15.8, 12.6, 9.1, 7.6, 12.6, 13.1 |

No other history check found a violation, and no honest worker was banned. So the shared machines give the capacity, and the other changes give the latency and the step rate:
[the intake budget](intake-budget.md), [the seals](seal-pipeline.md), [the stores](store-cpu.md), [repair](repair-throttle.md), [the replicas](replica-wakeups.md) and [the applier](applier-scans.md).
Step rates from `716500ad` on include a correction of the benchmark of up to 0.003 with per-step claims.

## Where the time goes

| | 40,000 workers | 80,000 workers | Limit | How the limit is counted |
|---|---|---|---|---|
| The part of a step that is not training | 1.1 s | 0.9 s | 0.04 s | Five replicated writes, as in [the earlier table](time-breakdown-registry.md) |
| Reveal to acknowledgement: p50, p90, p99 | 59, 96, 310 ms | 89, 157, 430 ms | 10 ms | Four round trips and two fsyncs |
| Server CPU time per sample | 4.5 ms | 4.1 ms | 0.12 ms | TLS, signatures and hashes |

| Phase with 80,000 workers, in seconds | Half | 90% | 99% | Why the slowest tenth were last |
|---|---|---|---|---|
| Announcement, by worker | 2.4 | 4.2 | 5.7 | 52% a fault, 48% pacing |
| Reveal to acknowledgement | 0.09 | 0.16 | 0.43 | 68% waiting, 32% a fault |
| Verification | 0.21 | 4.9 | 15 | 65% more work: an audit |
| Verdict to seal | 18 | 32 | 38 | 63% waiting for the group |
| A seal | 0.09 | 0.18 | 0.40 | 79% waiting |
| A publication | 0.30 | 0.49 | 0.49 | Waiting |

| Busiest process, with 80,000 workers | Computing | Kernel, mostly sending | Disk | Waiting for a core | Waiting | µs per sample, all processes |
|---|---|---|---|---|---|---|
| Applier | 0.57 | 0.08 | 0.02 | 0.15 | 0.20 | 580 |
| Store | 0.34 | 0.23 | 0.09 | 0.25 | 0.37 | 451 |
| Raft | 0.28 | 0.10 | 0.03 | 0.25 | 0.43 | 284 |
| Gateway | 0.41 | 0.06 | 0 | 0.04 | 0.51 | 2,131 |
| Verifier | 0.34 | 0.02 | 0 | 0.01 | 0.64 | 424 |
| Rank | 0.23 | 0.03 | 0 | 0 | 0.94 | 204 |

The nine processes of a ledger machine take 4.1 of its 8 cores, and the tunnel about 2. They now wait for a core, which one cell's never did.

## What it costs

A second cell takes about 0.9 more cores of each machine at 40,000 workers. It does not raise the step rate there, but halves the p99 and leaves slack for a slow machine.
On one quiet 32-core machine with 20,000 workers in one cell, in three alternating runs, `bf51170a` against 0.7.0 took these µs per sample:

| | Appliers | Stores | Raft | Gateways | Verifiers | Acknowledgement p50; p99 |
|---|---|---|---|---|---|---|
| 0.7.0 | 525, 499, 473 | 630, 527, 500 | 300, 293, 278 | 1,825, 1,827, 1,750 | 338, 349, 330 | 31; 51 to 53 ms |
| `bf51170a` | 511, 469, 417 | 467, 433, 393 | 289, 269, 240 | 1,986, 1,815, 1,656 | 424, 387, 346 | 46 to 52; 77 to 97 ms |

Two later commits, 23f334fe and 232388ca, shortened the intervals behind that latency, and probably gave back part of the stores' gain. This comparison was not repeated.

Below capacity, token efficiency changed little. These are three alternating runs on one 32-core machine, with the three workloads side by side. `home-7b` was not run.

| Workload | 0.7.0 | `55662530` |
|---|---|---|
| `collusion`, ended at 385 s | 0.942, 0.939, 0.950 | 0.943, 0.932, 0.940 |
| `exhaustion`; four runs are void, with 50 to 61 ms | 0.951, 0.947, 0.952 | 0.947, 0.943, 0.945 |
| `home` at half its size, for 385 s | 0.957, 0.960, 0.956 | 0.958, 0.957, 0.958 |

The history check with throttled appliers and all faults broke none of P1 to P5 in seven runs, with 466,858 acknowledged samples and 88 faults, on a machine with a load of over 100.
Two of them missed their final ten versions, which showed [a regression of the budget](intake-budget.md). One short run has passed with that fix and the throttle kept to its end.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| Step rate 0.97 with per-step claims | About 28 round trips in series, of which 18 are the commits that a loop must ask for | They need a mean of 33 ms. A seal's median is 35 ms, and its p90 74 |
| p99 of 250 ms | Steal, and the minutes in which two machines must answer every write | The p90 is 96 ms |
| 15,000 samples a second | Disk space, since a payload stays for about 80 s; and then cores | 22 GB hold about 13,500 a second. The machines took 19,000 for the minute until they were full, with about one idle core |
| 0.9 of the best rate in every minute | The pace at the disk limit is corrected once per checkpoint, and its effect comes three steps later. The first minute overfills the disks, and a fault that delays a checkpoint lowers the pace for minutes | The last row above, and the run with steps of 20 s |
| p99 of 2 s under overload | Leases that were granted before the budget started or fell | Acknowledgements took a mean of 4.5 s in the first minute, and 1.7 s while a machine was lost |

## Wrong guesses

- I expected steps of 20 s to free enough disk space for 15,000 a second. The appliers fell behind at 10,000, probably since each version makes every lease reserve again.
- I took the run with a step rate of 0.821 for a regression against 0.7.0's 0.947 on the same machines. A different machine had been lost. The quiet comparison shows no dearer applier, and a later run of one cell had 0.967.
