# The workload driver

## Problem

Every scheduling and scaling decision is judged by token efficiency, so the driver has to run thousands of the shipped
worker's loops, be cheap enough that its own delays do not become the result, and not depend on the system's counters.

## Decisions

**The whole fleet is drawn before the run.** Arrivals, departures, sleeps, adversaries and the machines that each event
selects come from one seeded discrete-event simulation. Fleet processes then need no coordination, the capacity in the
denominator is a closed-form sum, and events can be tested without a cluster.

**Calls are recorded at the socket, not through the worker's observer.** The history then does not rely on the worker's
account of itself, covers the adversaries that speak the protocol directly, and gives acknowledgement latency without
subtracting a modelled link. It costs a second decoding of each frame, about 2% of a fleet process (py-spy).

**All slot time is attributed.** Each machine assigns every awake slot-second to one use, so the lost tokens and the
efficiency add up to exactly 1, and the smoke test asserts it. Two entries exist only to make that true:
`driver_delay` (late timers, 0.01% in a valid run) and `window_edge` (samples that straddle the window, ±0.13%).

**Recovery is timed from the end of generation, not from the reveal.** A worker reveals only after its commit is
answered, so during an outage there are no reveals, and "90% of reveals" would hold trivially.

**A sleep really freezes the worker.** Silencing its link would leave its timers running, so it would wake with its
back-off already grown. A task factory instead stops every task of the machine and delivers expired timeouts on waking.

**Colluders are told which leases are checks.** The protocol hides that, but an adversary that guessed would be weaker
than one that knows. The driver tells them only when checks are on; otherwise they would forge reissued tasks and be
banned for nothing that the workload describes.

**Several machines use one coordinator.** Letting every machine inject its own faults would be simpler, but two machines
could resolve `ledger:leader` on either side of an election and both be killed.

## What went wrong

- The first `beacon` run produced no sample. The gateway's egress cap is scaled with the weights (by 0.0005), and all
  3,000 workers fetched the 80 KB problem set through it, as 160 MB each. Machines now hold the problem set.
- A `collusion` run never ended: one worker's weight download swallowed its cancellation. That was a bug in the shipped
  worker. The driver now also cancels until no task is left.
- The worst acknowledgement time was 213 s. The sample was trained on; its machine had vanished 0.4 ms after the reveal.
- 375 machines per process made runs void, although a process used only a quarter of a core: all its machines fetch a
  version in the same second, which is 3% of the time and so decides the p99. The profile was flat (no Python function
  above 4%), so there was nothing to optimize away.

| `beacon`, fleet processes | load average (32 cores) | p99 scheduling delay | ack p99 |
|---|---|---|---|
| 8 | 51 | 86 ms | 158 ms |
| 15, and no timer for link waits under 30 ms | 22 to 35 | 17 ms | 55 ms |

The two changes and the lower load were not measured separately.

## The starting point

The first valid `rollex bench run benchmarks/workloads/beacon.toml`, on a 32-core machine that also ran other work. It
met every criterion except acknowledgement latency.

| metric | measured | criterion |
|---|---|---|
| token efficiency | 0.979 | 0.92 |
| goodput per hour | 1,257,348 | 1,150,000 |
| yield: all, long samples, worst class, newcomers | 0.997, 0.967, 0.984, 0.989 | 0.97, 0.8, 0.9, 0.85 |
| complete group share | 0.9998 | 0.85 |
| forged share | 0.00033 | 0.002 |
| ack p99 (p50 16 ms, p90 23 ms) | **55 ms** | 50 ms |
| task reissue | 29.9 s | 45 s |
| peak RSS | 397 MB | 1,024 MB |
| violations, honest bans, starved steps, start lag p95 | 0, 0, 0, 1 | 0, 0, 0, 1 |

| lost tokens | share of capacity |
|---|---|
| aged out | 1.35% |
| idle for the round trip of a lease | 0.32% |
| waiting for weights | 0.15% |
| window edge | 0.13% |
| abandoned | 0.09% |
| scoring, late timers, stale weights | 0.05% |

A version reached half the fleet in 7.7 s and 99% in 9.1 s, 78% of it from peers. Every second in which the p90 of
acknowledgements exceeded 70 ms was one of the two that follow a publication.
