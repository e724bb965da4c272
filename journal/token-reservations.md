# Reserving tokens before their seeds are known

## Problem

A worker knew all of a task's noise and reported where it switched versions, so it could try several positions and submit the best sample.
[Two earlier designs](switch-grinding.md) failed because the worker still saw an outcome before it chose.

## Design

Each position has its own seed. The ledger binds a lease's next tokens to a version, and only then does the gateway disclose their seeds.

| Choice | Rejected alternative | Why |
|---|---|---|
| A secret noise key beside the public seed | Hiding the seed | Commitments, evidence, fingerprints and one-seed policies stay as they were. A sample without a key has the old noise |
| A tree of keys with 64 children | 8 bytes per token | A reply has at most 157 keys and covers the whole prefix, so a lost one is harmless. A whole sample is one key |
| The gateway derives the keys | The ledger does | The ledger's thread limits a cell |
| A request repeats all of a lease's segments | Increments | Dropped, merged and reordered requests cannot conflict |
| Segments per lease | One step counter per session | Prefetched leases and several engines are not in lockstep; see [protocol-3.md](protocol-3.md) |
| A reissued task keeps its noise | New noise | That would reward withholding with a fresh draw. But whoever gets the task again may know its seeds, so [its last holder cannot choose who does](task-reissue.md) |

## The gain on SmolLM2

`python benchmarks/switch_grinding.py train.jsonl --learning-rate 2e-5`, in four processes with different `--first-problem`: 78 problems, 4 seeds each, 17 switch positions and
152 tokens on average. Gains are in standard deviations of the reward, with standard errors over problems.

| Strategy | Over the mean position | Over its own positions, shuffled |
|---|---|---|
| Knows all noise, as without reservations | 0.566 ± 0.049 | 0.473 ± 0.036 |
| Tries every position with other noise | 0.096 ± 0.027 | 0.003 ± 0.021 |
| Switches once its text scores below the usual | 0.036 ± 0.024 | -0.026 ± 0.020 |
| Switches once it scores above | 0.085 ± 0.029 | 0.039 ± 0.021 |
| Switches at once, as an honest worker would like to | 0.226 ± 0.057 | 0 |

The target was under 0.05. By the first column, which is the earlier journal's measure, it is missed. I added the second column after 9 problems, when switching at once
was the best blind strategy: the newer version was trained on this reward, and using it is no attack. What selection adds falls from 0.47 to at most 0.04 ± 0.02. That is for these three
strategies, and is no bound.

## How far ahead to reserve

Reserved tokens carry a worker through a failover, but one copy of the weights cannot switch until they are generated. By estimate, each second of delay costs `reasoning` 0.003 of token
efficiency, so a constant 4 to 12 s would cost about 0.025. I did not run that. The worker instead predicts when the next version will be usable, and its margin shrinks from 4 s to 1.5 s around that time.
`python -m benchmarks.reservations` runs the real scheduler in virtual time. Ranges are over the three machine classes, before the last change of the forecast:

| Workload | Switch delay | Slots suspended | Demands per version |
|---|---|---|---|
| `reasoning` | 2.0 to 2.3 s | 0 to 0.19% | 8.3 to 13.5 |
| The same, with a 1.5 s outage every 67 s | 2.0 to 2.3 s | 0 to 0.24% | 8.3 to 13.6 |
| The same, with 3 s | 2.1 to 2.4 s | 0.12 to 0.51% | 8.2 to 13.6 |
| `home`, with 16 s downloads | 2.9 to 4.0 s | 0 to 0.50% | 9.4 to 40 |

What failed, on `smoke` with 40 workers and 2 s steps, where 0.6.0 has a token efficiency of 0.90 (one run each, on a busy machine):

| Change | Efficiency |
|---|---|
| New leases wait for the new version (60 workers, a void run) | 0.53 |
| They start on the old version until shortly before the switch | 0.41 |
| Steps are measured by the worker, and switches never overlap | 0.80 |

The manifest's step estimate starts at 30 s, so the first reservations spanned five versions, and each new lease inherited that deadline. The remaining 0.10 is the cost where a step is
only 40 round trips long.

A lost gateway's workers at first reconnected as soon as they asked for seeds. In a void `beacon-faults` run on 9 cores, that gave 0.907 and a recovery of 11.8 s. On 16 cores, reconnecting on the usual schedule gave 0.941 and 0.5 s,
and reconnecting once the seeds have run out 0.943 and 0.3 s, which I kept. I did not repeat the first variant on 16 cores, so the overloaded driver may explain much of its result.

## Workloads

One run each on a quiet 32-core machine, beside other runs on separate cores. The new side also has the other changes since 0.6.0. `reasoning` measures from 300 to 510 s of 800.

| Workload | 0.6.0 | With reservations | Suspended | Notes |
|---|---|---|---|---|
| `home` | 0.962 | 0.958 | 0.33% | Gateways used 0.33 cores instead of 0.26, and the leader 0.51 instead of 0.48. The 99th percentile of version delivery rose from 27 to 56 s, probably because a switch delays the next download. I then shortened the switches of a machine that is behind, and did not run it again |
| `reasoning` | 0.838 | 0.843 | 0.11% | Context 11.8% and 11.7% |
| `reasoning --seed 7` | 0.848 | 0.822 | 0.11% | Context 11.0% and 11.9%. `window_edge`, which is noise, 1.6% and 3.0% |
| `beacon-faults` | 0.949, void | 0.943 | 1.41% | The workload also disconnects 40% of the fleet for 15 s. Acknowledgement p99 was 126 ms against a criterion of 50; 0.6.0's void run had 277 |

The target was a loss of at most 0.01. `home` meets it. `reasoning` loses 0.011 on average, of which context and suspension explain 0.005; two short runs cannot tell those apart.
Later, [a model](capacity-loss.md) with the same random draws on both sides gave 0.879 without a switch delay and 0.874 with one of 2 s. So about half of that loss is real.
Two earlier runs on 7 cores each were void, at 0.826 and 0.823.

On a busy machine with 10 cores, one run each: `exhaustion` passed at 0.937. `collusion` met every criterion at 0.924, with 1.5% suspended, but was void for a scheduling delay of 53 ms.

## Prefetched leases suspended the batch

On 16 cores, `exhaustion` gave 0.952 against 0.965 for 0.6.0, and 0.019 was `idle_suspended`. The first guess was that workers asked for seeds too late. That was wrong: `benchmarks.reservations` lost as much
with a gateway that answers in 70 ms, and a trace attributed under 0.01% of the slot time to missing seeds.

The running sequences had reached the new version, and waited for one lease of the old. It had been prefetched with 0.8 s of tokens, and stayed queued until a slot was free or the switch was due.
The time of a switch now covers the queued leases' tokens too, and each of them starts when its tokens would end at that time, beyond the slots if necessary. The protocol is unchanged.

Suspended slot time in `python -m benchmarks.reservations WORKLOAD --machines 3`. Machines with one slot have none.

| Workload, `--step-s`, `--download-s` | Two slots, before; after | 16 slots, before; after | Their switch delay, s |
|---|---|---|---|
| `exhaustion`, 10, 2 | 0.99%; 0.29% | 2.67%; 0.47% | 1.25; 1.09 |
| `collusion`, 15, 3 | 0.67%; 0.22% | 2.24%; 0.43% | 1.63; 1.45 |
| `home`, 30, 16 | 0.14%; 0.15% | 0.58%; 0.40% | 4.06; 3.76 |

About half of the rest is sequences that reach the switch before others. The other half is leases that have run beyond the slots, and need a round trip for their next seeds.

Token efficiency of real processes, with seeds 1, 2 and 3, on a 32-core machine. No run broke a promise or banned an honest worker. The new side has every other change since 0.6.0 too.

| Workload | Cores | 0.6.0 | With the change | Suspended |
|---|---|---|---|---|
| `exhaustion`, alternately, at `122fdc78` | 16 | 0.960, 0.962, 0.966 | 0.962, 0.962, 0.958 | 0.007 to 0.009 |
| `collusion`, at `122fdc78`; 0.6.0's are the runs of the last row | 16 | 0.903, 0.928, 0.883 | 0.904, 0.926, 0.886 | 0.005 |
| `exhaustion`, alternately, at `33aa2550` | 8 | 0.951, 0.948 (void), 0.963 | 0.936, 0.916, 0.913, all **void** at 75 to 155 ms | 0.019 to 0.033 |
| `collusion`, alternately, at `33aa2550` | 10 | 0.903, 0.928, 0.883 | 0.909; 0.905 and 0.872, **void** at 105 and 88 ms | 0.009 to 0.017 |

In the valid runs no seed loses 0.01. The last two rows were a poor comparison, since only the new side shared the machine with two more workloads. They do show that slow replies cost more with reservations: late seeds
put a batch out of step before a switch. In the model, replies of 90 ms with twice the spread suspend 1.25% of 16 slots. A margin that follows the slowest replies was not tried.

## A move that waited for unfinished leases

Seed 11 of the cell simulator failed its liveness check at 5d00138d. Every account of cell 0 was moving, so nobody supplied samples. The moves waited for 11 unfinished leases to go stale,
which needs steps. Since 20e75ab1 a move ends its account's unfinished leases, and seeds 0 to 199 pass.
