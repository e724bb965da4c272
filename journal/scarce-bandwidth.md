# When the bandwidth cannot keep everyone fresh

## Problem

`home-15gb` has a ceiling of 0.68 (`benchmarks/delivery_ceiling.py`, derived before any tuning), which ignores routers. In
`benchmarks/mesh_simulation.py`, with 500 of its machines, the old mesh kept 0.19 of the capacity fresh. Everyone fell behind together:
no uploader asked for the newest delta, so the operator seeded nobody, and no machine could get ahead.

## Changes

Single simulations with 500 machines, which differ by about 0.02 between repeats. The changes are cumulative, so the gain of each alone is not known.

| Mesh | `home-15gb` (ceiling 0.71) | `home` with 14 GB (0.80) |
|---|---|---|
| Before | 0.19 | |
| Stale uploaders forward pieces, values last while stale, and links follow rank within the supply | 0.30 | |
| The operator seeds forwarders, and late workers lose their links a step sooner | 0.50 | 0.53 |
| 32 pieces instead of the 10 of the scaled delta, seeds within 15% of the egress, and piece times that carry over | 0.48 | 0.66 |
| 64 pieces | | 0.68 |
| A supply for each kind of router | 0.50 | |

`home-7b` went from 0.90 to 0.93. No gain came from assuming 95 or 100% of the offered rates (0.47 to 0.49), 20 receivers for each source (0.49),
more seeds (0.47), forwarding for two receivers (0.49 to 0.50), or a higher value for uploads (0.50).

## Results

The workloads confirm much less: 0.427 for `home-15gb`, and 0.589 for `home` with 14 GB, against 0.570 before. Both runs were void, and both
miss their targets. The old mesh has no valid run of `home-15gb`. An earlier state, without the supply plan, gave 0.613 with 14 GB on 1,000 machines, also void.

In that run of `home-15gb` the uplinks were 59% busy.

## Why the uplinks were idle

A source knows what a receiver lacks only from that receiver's last message. With up to 24 sources for each receiver, this is usually outdated, so **four of five offers
were declined**. An offer reserved the uplink for a whole piece, so only one was outstanding, and each refusal cost a round trip. Sampling every source's state showed 37 to 39% of the
offered rate waiting for an answer, and only 5% lacking demand or pieces. The first guess, that forwarders had too few receivers for the same file, was wrong.

All simulations below have these keys, and differ by about 0.03 between repeats (the old mesh gave 0.35 and 0.41):

```
fleet.worker_count=400 fleet.account_count=220 environment.weight_egress_mbit_s=200 measure_from_s=210 measure_until_s=390
```

| Option, `home-15gb` with its own seed | Uplinks busy | Fresh |
|---|---|---|
| Before | 56% | 0.41 |
| Receivers tell all sources within 0.1 s what they still lack | 71% | 0.43 |
| The lookahead is divided by the accepted share of offers | 83% | 0.47 |
| **That, and an offer reserves only the accepted share of a piece** (two runs, with minimum shares of 0.15 to 0.25) | 92 to 96% | 0.46 to 0.49 |
| Both, and receivers tell their sources every second | 91% | 0.49 |

| Workload | Busy, before and after | Fresh, before and after | Ceiling; without the uplinks that cannot punch |
|---|---|---|---|
| `home-15gb`, seed 2 | 67%, 97% | 0.488, 0.579 | 0.70; 0.66 |
| `home-15gb`, seed 3 | 54%, 95% | 0.438, 0.496 | 0.60; 0.59 |
| `home` with 14 GB | 85%, 94% | 0.690, 0.696 | 0.81; 0.79 |
| `home`, from 120 to 240 s | 48%, 48% | 0.987, 0.989 | |
| `home-7b`, from 120 to 240 s | 82%, 82% | 0.987, 0.987 | |

On real processes, with seed 3, these 400 machines and one gateway process, token efficiency rose from 0.331 to 0.386, and weight traffic from 1,315 to 1,849 Mbit/s.
Both runs were void (scheduling delays of 226 and 243 ms). The full workloads were not run again.

The simulations of the sections above had a fault: a piece's start time came from the real clock, so pieces were overdue too early. With 14 GB, 5% of the bytes were duplicates.

## Seeds and ranks

Valid runs of that mesh gave 0.689 with 14 GB and 0.549 for `home-15gb`. The void runs had understated it, and the simulation is within about 0.03 of real processes.

**The collapse with little egress** came from the seeds. Each uploader got one piece, so a mesh with fewer uploaders than the delta's 64 pieces never got a whole copy.
The remaining pieces went to workers that depend on the operator, which do not pass them on. A seed grant now has enough pieces that the uploaders cover the delta three times.

Three changes of the ranking and one of the seeds raised the result with 14 GB. These simulations have one gateway process, are measured from 210 to 330 s, and give the mean fresh share of seeds 1 and 2:

| Mesh | 14 GB, 375 machines, 200 Mbit/s | `home-15gb`, 500 machines, 250 Mbit/s |
|---|---|---|
| Before | 0.713 | 0.493 and 0.498, in two repeats |
| **After** | 0.746 | 0.493 |
| After, but uploads count fully toward a worker's value, not by a third | 0.731 | 0.505 |
| After, but a horizon of 8 versions, not 24 | 0.741 | 0.483 |
| Only larger seed grants, seeds within half of the egress, not 15%, and uploads by 0.4 | 0.735 | 0.504 |

The slower average of tokens (0.1 instead of 0.25 a step) was not measured alone. Counting uploads by a third is a trade: it gains 0.015 with 14 GB, and costs about as much in `home-15gb`, whose sharers are few.
With a third seed, `home-15gb` had 0.481 before and 0.472 after. `home` (0.999) and `home-7b` (0.958, 0.957), at an eighth of `home`'s size and egress, did not change.

| `home-15gb` with 200 machines | Before | After | After, with seeds of one piece |
|---|---|---|---|
| 100 Mbit/s, or 3.5 deltas per step; three seeds | 0.00 to 0.14 | 0.38 to 0.50 | 0.00 to 0.03 |
| 50 Mbit/s; two seeds | 0.00 | 0.00 | |

| Real processes | Before | After |
|---|---|---|
| 14 GB, `duration_s=540` | 0.689 | 0.727 |
| The same with one gateway and half of the workers, accounts, egress, verifier slots and batch limits; seeds 1 and 2 | | 0.716, 0.747 |
| `home-15gb` | 0.549 | 0.529, void (73 ms) |

The full-size runs with 14 GB and of `home-7b` (0.934) predate the faster decay of an idle worker's value.

### What remained

`home-15gb` misses its 0.626. Its ceiling of 0.68 ignores routers, and is 0.63 without the uplinks that cannot punch. Of the simulated supply, about half reaches workers that stay fresh,
9% is forwarded, 15% is idle, and a fifth carries old deltas to workers that never catch up. Those bytes are spare mostly in a step's first 6 s, while the new delta spreads, and in its last 10 s.
A late worker seems unable to use them: a server with 24 sources got 1.3 deltas per step.

These gained nothing beyond the noise in either workload. All but the last three ran with the simulation's fault.

- Planning with up to 1.8 times the offered rates, and a lower rank for workers outside the plan.
- Linking late workers only to fresh sources, and offering old deltas only on an idle uplink.
- Forwarding for 2 to 5 receivers, with shorter or longer queues, or with 20 sources.
- More receivers for stale sources.
- A longer wait before a piece is overdue.
- Cancelling queued pieces that the receiver has got elsewhere.

48 sources instead of 24 gave `home-15gb` about 0.02, for twice the links, and was not kept.

## Joins in a lasting shortage

A join needs over a hundred deltas' bytes, so by value per byte it ranked below every fresh worker and could wait indefinitely. Peers cannot promise anything, so the guarantee comes from the
operator: a reserved rate, in order of arrival. A plain tenth of the egress can be less than the one delta per step that retention assumes, so the rate is two deltas per step.

Its limit was first half of the egress. With 3.5 deltas per step for each of two processes, that gave a fresh share of 0.08, and a fifth gave 0.22. With seven it made no difference (0.497 and 0.503).
Every "after" figure above includes the reserved rate with the first limit, and so does every "before" figure.

Before the last change of the uplinks' use, one valid run of the full `home-15gb` gave 0.475. With 500 machines and that change, the mesh gave 0.497 (void, 115 ms), and the old mesh, with its own driver, 0.217 (valid).

## Found on the way

An overloaded start failed nearly every punch, and the gateway then treated the whole fleet as unable to punch for good: efficiency 0.18. Workers now try again.

A source that dropped a file between its offer and the receiver's choice closed the link as corrupt. It now withdraws the piece.

## One mesh across gateway processes

Not built. The simulation was run with several trackers that divide the workers and the egress; one tracker is the best that a shared mesh could do. Single runs of `home-15gb`, seed 3, from 150 to 240 s:

| Egress | 1 process | 2 | 4 |
|---|---|---|---|
| 500 Mbit/s | 0.538 | 0.522 | 0.230 |
| 200 Mbit/s | 0.503 | 0.217 | 0.000, from 210 to 390 s |

At 250 Mbit/s for each process, or nine deltas per step, one mesh would gain 0.02, which is within the noise. The collapse in the other columns predates the [larger seed grants](#seeds-and-ranks).
With those, 500 machines and 250 Mbit/s give 0.472 with one process and 0.311 with two (three seeds). So one mesh would gain at four deltas per step for each process.
`home-15gb` has 17, and an operator gets the same gain by running fewer processes.

## Standby receivers

The simulations of this section are repeatable for one seed of `random`, but any change of the code reshuffles them by about 0.01. They have one gateway process:

| Name | Workload | Machines | Egress, Mbit/s | Window, s |
|---|---|---|---|---|
| Small | `home-15gb` | 80 | 50, or 1.75 deltas per step | 210 to 330 |
| Medium | `home-15gb` | 400 | 200 | 240 to 360 |
| Large | `home-15gb`, its own seed | 1,000 | 500 | 240 to 480 |
| 14 GB | `home` | 375 | 125 | 210 to 330 |

### Why a fifth of the bytes were wasted

"What remained" above took the old deltas for spare bytes. They were not. Counting each such piece by its source's state showed that **in four of five cases, seven or more of its receivers lacked a usable delta at that moment.**
Useful receivers decline most offers, since they have many sources. A stale receiver lacks everything and accepts every offer, so it took the next turn, and then held the uplink for 1 to 4 s.
The effect feeds itself: a stale uploader that gets an old delta passes it on to other stale ones.

The tracker now tells each source which receivers the supply plan leaves out. They get an offer only from an idle uplink, forwarders ignore their requests, and the operator no longer prefers them for being late.

| Fresh share | Medium, seeds 1 and 2 | Large | 14 GB | Small, six seeds |
|---|---|---|---|---|
| Before | 0.553, 0.586 | 0.546 | 0.731 | 0.00 to 0.19; mean 0.04 |
| **After** | 0.573; 0.635 without the last change below | **0.592** | **0.747** | **0.16 to 0.60; mean 0.41** |

Each row below compares two states that differ only in it.

| Change | Case | Without | With |
|---|---|---|---|
| **Standby**, at the sources and the operator | Medium, seed 2 | 0.584 | 0.625 |
| | Small, its own seed | 0.21 | 0.43 |
| Forwarders ignore receivers on standby | Small, mean | 0.390 | 0.394 |
| A seed grant does not wrap around, since a forwarder fetches one run | Small, mean | 0.394 | 0.416 |
| **The plan counts 97% of an uplink, and 75% on standby,** not 85% of all | Large | 0.592 | 0.593 |
| The same with 97% of all | Large | 0.592 | 0.559 |
| | `home-7b`, full size | 0.967 | 0.972 |
| **Uploads beyond one copy count 1.5 more** | Large | 0.593, lag 0.91 | 0.592, lag 0.76 |
| | `test_scarce_mesh.py`, eight seeds of `random` | 0.22 to 0.54 | 0.47 to 0.52 |
| **Expedited joins** | `home-7b`, 1,500 machines | 0.969, 1 join | 0.975, 3 joins |
| | Large | 0.604 | **0.592** |

Expedited joins are a trade in `home-15gb`. A server's 15 GB cost about 180 steps of an average machine's tokens, and it then yields about 750 before it leaves, but none of them within the window.

### The collapse with little egress

Seeds had a floor of two copies, which is more than such an egress carries, and each uploader got the same number of pieces. So one that could send 6 pieces in a step got 16, and one that could not punch got pieces that few could fetch.
A piece that reaches no useful uploader must come from the operator once for each worker. Seeds now follow the rates, have a floor of 1.1 copies, and go to no uploader that cannot punch. These were not measured alone; floors of 1.5 and 1.25 were slightly worse.

`test_scarce_mesh.py` measures one step and requires 0.4. With 16 seeds of `random`, 15 gave 0.43 to 0.52 and one 0.33. A fleet whose best machines cannot punch still keeps little fresh: 0.16 and 0.26 in two of the six small fleets.

### What failed

| Option | Result |
|---|---|
| A rank that grows with the backlog, so that receivers advance together (`7c8e9c23`). This was the first guess | 0.002 to 0.004 more under scarcity, and 0.003 less in `home-7b` |
| Uploaders hear of a version first | 0.002 more, and servers get it 0.4 s later |
| Standby only for workers two versions late | Equal in Medium; 0.32 against 0.42 in Small |
| Uploads count by an eighth, the measured cost of forwarding | Large 0.567 |
| Planning with 75% of all rates | Large 0.579 |
| Forwarding for five receivers; half the queue | Large 0.589; 0.590 |
| Forwarding for one receiver on an idle uplink | Small 0.39 against 0.42 |
| 20 receivers for each source | Equal in Medium |

### Real processes

`home-15gb` got only two fleet processes by default, and that run was void (493 ms, 0.337). The driver now allows for the pieces of a scarce mesh. A source's scan of its receivers, a quarter of the simulation's time, now skips those that needed nothing at the last scan.

With seven fleet processes on 8 cores, at `48e3fa44`, one valid run gave **0.577**, against 0.549 and 0.529 (void) before. Its mean token lag was 1.76, against 1.84 and 1.97.
Seed 1, at `e73ca64d`, gave 0.552 and 1.71 in one valid run. Its ceiling is 0.684, and the old mesh was not run with it.

The target of 0.626 is missed. It is 92% of a ceiling that ignores routers, and 99% of the 0.63 that remains without the uplinks that cannot punch. In Large, the other uplinks are 96% busy, 9 to 11% of the peers' bytes are forwarded, and 7% go to joins.
Only fewer bytes per machine would raise the ceiling, such as a delta over two versions. That was not built: it adds a version of lag, and divides the mesh between two files.

## Three seeds with 14 GB

`home` with `--set model.snapshot_mb=14000 --set model.weight_byte_scale=0.00011 --set duration_s=540` at `122fdc78`, on 16 cores beside one other workload, gave 0.744, 0.720 and 0.734 with seeds 1, 2 and 3, against a target of 0.72.
All three runs were valid, with no violation and no honest ban. Stale weights cost 0.22 to 0.24, and the worst class's yield was 0.07 to 0.11. That commit predates `ccd1aa9b` and `e73ca64d`, which change the mesh.
