# Pools for rescores and audits, and the newcomers' budget

## Problem

One pool of processes ran both kinds of check, although tests need CPU cores and audits may need a GPU. A worker kept a slot while a sample's tests ran. And new machines
waited while verifiers were idle: their budget was the audits of the *last* step, so it began at four per slot and could only grow from step to step.

## Pools

| Question | Rejected, and not built | Chosen |
|---|---|---|
| The default with a policy on the CPU | A fixed split of the cores. Either part is idle most of the time, and an existing `process_count` would change its meaning | One pool, in which audits above a quarter of the slots yield to slow rescores |
| Who votes on a kind? | The hosts that run it now. A quorum that follows who is online lets one faulty host ban | Both kinds until a host's first poll, and then every kind that it has named. Only `clear` removes one |
| A vote of a kind that the host does not run | Count it. With one other host of that kind, it would decide alone | Ignore it |
| Batches of audits | Those of one poll, as before. Polls are 50 ms apart, so a busy policy got a queue of single samples | An audit joins a batch that still waits for a slot |

A faulty host that names one kind only removes itself from the other's quorum, which leaves sound hosts. A sample that spans versions is still replayed alone.
The gain of batches was not measured on a GPU.

Spare audits used to be taken whenever fewer audits than slots were open, even if rescores filled every slot. With tests of 3 ms that cost nothing. With tests of 2 s they
compete for the same time, so they now need an idle slot. A verifier also takes a quarter more drawn audits than it has slots, since a slot otherwise waits for a poll after each.

## The budget

By Little's law, the leases that saturate the audit pool are its slots, times a lease's duration over an audit's, over the audit rate. The ledger has both durations as moving averages.
The first samples of a run are the shortest, which biases both alike. The limit falls to 0 as the queue grows to one step, which corrects any error of the estimate. No audit rate changes, so the bound on forgeries does not.

- Spare audits are left out of the mean, since they are chosen for being short.
- The mean starts at 0, so it is divided by its measured share. Starting it at the first audit instead let one slow audit set it.
- The first version counted every slot of a shared pool. Where rescores take two thirds of them, it would have queued three steps of audits. I found that by reasoning about a run that had begun, and stopped the run.
  A verifier now reports what its rescores leave.

## Scoring on a worker

A batch leaves its slot when its last token is generated, and keeps its leases. At most as many batches as there are slots wait for scorers; more take slots again, since otherwise a
machine with slow tests would generate samples that go stale. Slow scoring never runs in an idle engine, whose next job would wait for it.

## A volunteer's check

Checks were compared by the payload's digest, which covers the claim. So a checker without a sandbox, which claims nothing, accused every sample, at two audits each.
Gateways now also hash the generation alone, but only while checks are enabled. A checksum would be cheaper, but a forger could match it.

## Measurements

`benchmarks/ceiling.py` is a fluid model of an ideal scheduler. It charges downlinks, prefill, switches and verifier time, but no lost sample. The first `influx` had audits of 2 s, with which
that model never made a newcomer wait (0.885), so they became 6 s before any tuning: 0.774, 0.773 and 0.782 on three seeds.

Every run had at most four cores of a busy host and is **void** by its scheduling delay. None broke a promise or banned an honest worker. The changes were not measured one by one.

| Run | p99 delay | Token efficiency | Ceiling | Probation queue | Waiting for weights | Throttled |
|---|---|---|---|---|---|---|
| `influx` at half size, one seed | 59 ms | 0.714 | 0.790 | 0.079 | 0.156 | Under 0.001 |
| A tenth of `beacon`, all new, 0.6 s audits, 30 slots, the first five minutes; three seeds | 234 to 254 ms | 0.939 to 0.947 | 1.0 | 0.006 to 0.008 | 0.002 at most | Under 0.001 |
| A third of `beacon`, the same with 16 slots, six minutes | 817 ms | 0.589 | 0.756 | 0.251 | 0.002 | Under 0.001 |
| That before the change | 4,370 ms | 0.235 | 0.756 | 0.490 | 0.002 | 0.003 |

- `influx` reached 90% of its ceiling, against a target of 92%. Its verifiers were busy throughout. The model loses about 0.09 to weights, and nothing to samples that go stale, which took 0.026 here.
- The all-new fleet's minutes 2 to 5 were 0.87 to 0.91, of which about 0.07 went to the slow driver. Its first minute reads 1.14, since samples count where they start and all start together.
- With 16 slots per 1,000 machines, as in `home-7b`, no scheduler reaches 0.9 in five minutes: the model gives 0.853 in the fifth minute and 0.888 in the sixth. It needs about 24.
- The run before the change shared its cores with other runs from its fifth minute on. Its first four minutes gave 0.09, 0.16, 0.36 and 0.48, against 0.58, 0.58, 0.53 and 0.60.
- `collusion` has no valid run yet. At an eighth of its size, df0f6b27 and the new pools ran side by side on the same two cores. They gave 0.434 and 0.400 at scheduling delays of 857 and 1,099 ms,
  and 0.718 and 0.749 at 324 and 319 ms (seed 1). So the 0.385 of an earlier run at 807 ms follows from its load. The step rate fell from 0.97 to 0.92 in both pairs, which span the changes of admission too. `surge` was not run.

On eight quiet cores, one valid run of the full `influx` gave 0.720, which is 93% of its ceiling; [performance.md](../docs/reference/performance.md#workloads) has the later runs.

## Two kinds under one host name

A host's first poll sets its kinds. With a second verifier of the other kind under that name, the other quorum lacked the host until that one polled, at the first start and after each `clear`.
Beside one faulty host, that quorum was 1. The ledger cannot know of a verifier that has never polled, so it refuses the second, unless the host is the cell's only one.

## Three seeds at full size

At `33aa2550`, on 8 and 6 cores of a 32-core machine whose other cores ran two more workloads. No run broke a promise or banned an honest worker, and none reported a loss to throttling.
The all-new fleet is `beacon` with 1,000 machines, 550 accounts, 100 slots, audits of 0.6 s, 4,000 Mbit/s and batches of 1,000 to 6,667, measured in the first 300 s of 480.

| Seed | `influx`; its target is 0.71 | The all-new fleet's minutes 2 to 5; its target is 0.9 |
|---|---|---|
| 1 | 0.734 | 0.959, 0.973, 0.975, 0.972 |
| 2 | 0.734, **void** at 54 ms | 0.964, 0.975, 0.981, 0.949, **void** at 67 ms |
| 3 | 0.736, **void** at 51 ms | 0.972, 0.971, 0.983, 0.966 |

`influx` lost 0.13 to 0.14 waiting for weights and 0.09 to 0.11 in the probation queue. The all-new runs had an acknowledgement p99 of 63 to 231 ms, above `beacon`'s criterion of 50.
