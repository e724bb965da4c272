# Leases in batches, and heartbeats out of the log

## Problem

Every `demand` was a logged operation: 1.1 heartbeats per sample in `registry`, and one every 8 s from each idle worker. Each lease ran about 65 Python calls, scanned the
reopened groups twice and sorted the placement pool. With [reservations](token-reservations.md), each heartbeat also compared segments. Together with a delivery's
bookkeeping, that took 103 µs per sample on the machine below. The target was about 10 on a quiet one.

## Options

| Option | Verdict |
|---|---|
| Blocks of groups for a scheduler in each gateway | Not built. Shares, throttling, probation, standby and the [reissue rule](task-reissue.md) all read state that deliveries change through any gateway, so each would become approximate. The ledger must still create every sample's record, a fifth of today's cost, and learn of each lost lease |
| One operation for a gateway's demands | Built. Every rule keeps its meaning and its tests |
| An open-ended or 30 s reservation in the log, extended from the gateway's memory, as [planned](protocol-3.md#reservations-without-heartbeats-in-the-log) | Not built. After a gateway's loss only the logged bound is known, and a worker with one copy of the weights must drop every lease that it wanted to switch earlier. By estimate that is 60% of that gateway's leases in `registry`, and nearly all in `reasoning` |
| A signed receipt that the worker carries to the next gateway | It can show an older one, and so choose among switch positions whose seeds it knows |
| Every reservation in the log, most as three integers | Built. Seeds still follow the committed entry, and a lost gateway loses nothing |
| A periodic list of the sessions that were heard | Simpler than watches, but the log would grow with idle workers |

## Watches

A session's first demand starts a *watch* by its gateway process, and any operation of that process then renews it. One rule replaces fencing: **the ledger reports every watch that ends.**
The gateway then asks for the cause, and starts a new watch at the next heartbeat. So a late demand through an old gateway can take a watch, but only until the next heartbeat.
A gap in the operations' sequence, as after a restore or 30 s of isolation, ends all of a process's watches.

A lost gateway's sessions count as seen until its last operation. So a session that was already silent can keep its leases for up to 13 s more than before.

Standby and throttled demands were repeated with each heartbeat. A process now repeats about 90 a second for each wait reason, plus four for each that succeeded. Up to 800 waiting sessions per process see no change.
An acknowledgement or a release still repeats a demand at once. I rejected a token bucket, which five keys at the message limit would have drained, and the waiting lists, whose
rotation takes minutes when only some sessions can succeed.

The first version gave each session a fixed interval, shared by all reasons. Sessions that were refused together, as after a gateway's failover, then all waited together, and no success raised the rate.
Now each heartbeat draws whether it retries. With 10,000 sessions on standby at one process and a stub ledger, 90% had a lease 62 to 102 s after a capacity loss with the fixed interval, and after 9 s with the draw.
Keys that are throttled on purpose still lengthen the retries of other throttled sessions at their process, by 1 s for each 90 keys.

## Each step alone

`python -m benchmarks.leases`: 40,000 workers, 21 demands per operation and 2.3 reservations per sample, in µs per sample. The four versions ran side by side, three times, on a
Xeon virtual machine whose other cores were busy. The first needed an adapter for its operations.

| Step | Leases | Heartbeats and reservations | Deliveries | All, with ticks |
|---|---|---|---|---|
| Before | 66 to 73 | 25 to 27 | 11 to 12 | 102 to 113 |
| One operation, groups listed once for it, watches, and deliveries in one module | 26 to 30 | 8.5 to 9.7 | 9.7 to 10.6 | 45 to 51 |
| One test for unrestricted demands, a sorted pool, and one hash for seed and noise key | 20 to 23 | 8.5 to 9.4 | 9.8 to 10.8 | 39 to 43 |
| Increments | 20 to 23 | 6.3 to 7.1 | 9.6 to 10.9 | 37 to 42 |

**The target is missed.** The gain is 2.7 times, and 3.4 times without deliveries. The same leases replayed from a snapshot took 13.5 to 22 µs within one minute, so a quiet core should take about two thirds of the table's figures.
With 160,000 workers, one run gave 35 µs in all, so the cost does not grow with the fleet. A reconnection takes 15 to 18 µs, as before: a third of 160,000 workers cost under a second.

On real processes, `ledger_load` with a tenth of `registry`'s fleet gave 382 to 424 µs of the applier per sample before, and 305 to 335 after the first step, in three pairs side by side.
At 460 samples/s, fixed costs are most of that.

| In the gateway, µs per demand, with a stub ledger, two runs, before increments | Before | After |
|---|---|---|
| Heartbeat | 4.0, 5.8 | 2.3, 2.2 |
| One lease | 16, 18 | 19, 20 |
| Two reservations | 28, 24 | 20, 24 |

So the gateway's own cost hardly changed. Deriving keys, at 3 to 5 µs per reservation, is its largest part.

## What did not pay

| Attempt | Result |
|---|---|
| A whole lease inlined in one loop, with no call | 18.7 and 20.3 µs against 20.1 and 20.7 |
| Touching each batch's sessions, workers and shares first, in C loops, to overlap cache misses | 22.6 and 24.2 against 22.0 and 22.6 |
| One hash per group, stored in it | About 1 µs, but a restore changes the secret and would have to redraw them |

The profile is flat: 43% in the interpreter's loop, 15% in dictionaries. The next large gain needs sessions and samples in columns.

## Behaviour

Placement still finds the same group, but only an operation's first four sessions join the recent speeds. The models send one demand per operation, so they test neither that nor the pacing of retries.

| Model | Before | After |
|---|---|---|
| `scheduling`, `capacity-loss`, 12 seeds: token efficiency; step rate; whole groups | 0.605 ± 0.016; 0.969; 0.399 | 0.605 ± 0.011; 0.963; 0.410 |
| `scheduling`, `reasoning`: token efficiency; whole groups | 0.876; 0.438 | 0.881; 0.437 |
| `placement` | 0.718 | 0.715 |
| `admission --step-s 10 --group-size 32`: fill; lag | 0.981; 3.17 | 0.976; 3.17 |
| `task_passing`, 8 demands at once; over 5 s | 0.010; 0.020 | 0.010; 0.020 |
| `reservations`, `reasoning` with 1.5 s outages: switch delay | 2.05 to 2.29 s | 2.04 to 2.32 s |

`exhaustion` with 300 workers, side by side on five busy cores, met its criteria with 0.910 before and 0.900 after, which has other changes too. Both runs were void for scheduling delay,
as was one at full size, which gave 0.836 with 8% of the capacity waiting for seeds.

## Two things that a local answer broke

- A worker takes any `grant` as proof that its gateway reaches the ledger. So a gateway answers no heartbeat while its ledger calls are stalled.
- A worker sizes its prefetch and its margins by a demand's round trip. It now measures only replies that carry leases or seeds.

## Repeats through another gateway

A process counted an acknowledgement as a delivery if the key had a lease there, and a `hello` could claim any sample that was still in memory. So one delivery counted once at each process, and again after each idle minute,
in the draw for reopened tasks and in the mesh's ranking. Such a sample also allowed one upload that shared a bundle with honest payloads. Now the ledger marks repeats, and lists an acknowledged sample as lost.
A held lease still allows one upload at each process. Giving every resumed lease a blob of its own would end that, but would undo the bundles' gain during a failover; that cost was not measured.

## A lease that exceeds a machine's memory

It counted as a whole attempt, so three small machines closed a task that a larger one could run. Returning it with no count would let a task that fits nowhere stay admitted for ever.
It counts as an eighth, like other failures that the machine explains: if small machines take 80% of the leases, 0.5% of such tasks are closed instead of 51%.
