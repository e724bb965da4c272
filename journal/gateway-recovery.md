# Recovery from a gateway's death, and fair admission

## Problem

In `beacon-faults`, 1,500 workers reconnect to the one remaining process. With 0.3.0 recovery took up to 2.9 s, against a limit
of 3. I suspected the listener, which admitted a connection only when four iterations of the event loop took under 0.3 ms.

## Cause

On an otherwise idle 8-core machine, 0.3.0 recovered in 0.3 s from a kill between publications. It took 3.2 s beside six busy
loops, and 2.9 s with none if the kill followed a publication, as it does in the workload. One run each.

A reconnection costs the gateway about 0.65 ms, so 1,500 need a second of CPU time. After a publication each also asks for a
plan and downloads. The process is saturated, and workers that wait for 2 s time out and try the dead gateway again.

## What did not solve it

The kill follows a publication by about 0.3 s. One run each, on 8-core machines whose speed varied.

| Variant | Recovery (s) | Remarks |
|---|---|---|
| One admission per four iterations, with no test for idleness | 3.9, 2.9 | |
| Up to 8, 32 or 128 at a time | 2.6, 2.0, 0.8 | |
| Reconnecting workers hear of the version in a second paced pass (16603e7), with 1, 8, 32 or 128 at a time | 1.7, 1.8, 1.2, 0.7 | With 128, the median acknowledgement took over 200 ms for two seconds, and workers sent 2,260 pings |

Large batches thus bring back the feedback loop of gateway-overload.md. I kept the first row, because it has no threshold that
depends on the machine's speed. With four busy loops every variant took 3 s or more, but the fleet's own processes were starved.

## Most workers need not reconnect yet

A laptop finishes a sample every 30 s. Until then it needs no gateway, yet it competed with workers that did. A worker whose
slots are busy and whose outbox is empty now waits until it has a sample or needs a lease, or until its heartbeat is due.

Three shortened runs at a time on a 32-core machine, one of each variant, on 10 cores each. The kill follows a publication by 0.3 s.

| Variant | Recovery beside one busy loop (s) | Beside three | Acknowledgements over 50 ms, 3 to 17 s after the kill, beside three |
|---|---|---|---|
| 0.3.0 | 2.8, 1.8, 2.5 | 3.9, 2.9, 2.5 | 632, 247, 248 |
| Wait until 8 s after the last grant | 0.3, 0, 0 | 0.2, 0, 0 | 435, 172, 272 |
| Until a random 8 to 16 s after it | 0, 0, 0 | 0, 0, 0 | 319, 138, 64 |

Heartbeats are partly synchronized, so the second variant had peaks of 400 reconnections a second, and the third 200. On a
more disturbed host the second took 1.2, 2.4 and 0 s, against 5.2, 4.0 and 5.0 s for 0.3.0. There, adding the second pass gave 0.1,
1.1 and 1.4 s, so I reverted it. Slower announcements while connections wait, and 32 admissions at a time, made no clear
difference either, and the latter multiplied the pings.

The costs, once per failure: such a worker hears of a version, or resumes an interrupted download, up to 16 s late. And as
little as 14 s of its session's 30 s remain for finding a gateway. A download does not end the wait, since most of the fleet
is downloading in exactly the slow case. Workers of 0.3.0 and earlier still reconnect at once, and gain little.

Two full runs of `beacon-faults` on 8-core machines recovered in 0 and 0.9 s, with token efficiencies of 0.959 and 0.952. Both
were void for the fleet's scheduling delay, and missed the acknowledgement p99.

Both variants also plan a late receiver in 171 µs instead of 340 (three runs each, with the same choices), and have no full
collection during the failover (gateway-memory.md). I did not separate their effects on recovery.

## Fair admission

One client could take most admissions with silent sockets. A socket now joins the queue only when it is readable. One byte
would defeat that, so addresses also take turns. Plain round robin would be first-in, first-out for distinct addresses, so each
round takes the newest first.

A listener with iterations of 5 ms, a client that opens about 1,000 sockets a second, and 60 requests with a timeout of 2 s:

| The client's sockets | Requests served by 0.3.0 | Now |
|---|---|---|
| Silent, from the requests' own address | 21, 20, 32 | 60, 60, 60 |
| One byte each, from another address | 23, 26, 26 | 60, 60, 60 |

My first eviction scanned every address for the longest queue. A review measured 158 µs for that with a full queue, so the
longest is now tracked approximately.

## Checks for regressions

When 1,200 workers return with a backlog, six concurrent pairs of runs had 684, 855, 110, 123, 13 and 68 acknowledgements over
50 ms, against 582, 840, 15, 307, 18 and 20 with 0.3.0. Eight iterations per admission were no better than four.

The overload of gateway-overload.md, for 110 s on three machines, from 30 s on. The machines were slower than then, and all runs
were void. Half of the new runs predate the random wait.

| | 0.3.0, six runs | Now, six runs |
|---|---|---|
| Samples a second | 275 to 295 | 268 to 296 |
| Disconnections; the kill causes about 1,500 | 1,477 to 1,571 | 1,430 to 1,566 |
| Acknowledgement p50 (ms) | 616 to 852 | 495 to 800 |
| Acknowledgement p99 (s) | 1.7 to 4.7 | 2.5 to 4.0, and twice 12 |
| Weight streams reported as failed | 1,275 to 2,516 | 1,731 to 7,319 |

So throughput does not collapse, but the last two rows are worse, and I did not find why. Giving one of the two gateways the
old test for idleness, or uvloop's TLS, made no difference between them (two runs each). The new runs also had that hour's other
changes, among them redirects, so I alternated the two sets on two machines:

| Added to 0.3.0 | Samples a second | Acknowledgement p99 (s) | Failed streams |
|---|---|---|---|
| This entry's changes and the TLS transport | 311, 302, 265, 237 | 2.1, 2.0, 4.0, 6.4 | 3,200, 2,017, 3,470, 2,898 |
| Only the others (229efea) | 289, 252, 261, 234 | 1.5, 6.9, 4.3, 10.9 | 5,813, 3,688, 2,884, 5,798 |

Another job ran for 15 s during the first pair. The machines' drift is as large as the differences.

Rebalancing then stopped while a request is overdue (slow-gateway.md). Eight alternating pairs of that source on two other
machines had no long tail. All runs were again void for the fleet's scheduling delay, and none broke a promise.

| | 0.3.0 | b2eef1f |
|---|---|---|
| Samples a second | 284, 279, 282, 298; 292, 303, 286, 286 | 323, 289, 307, 325; 308, 292, 283, 308 |
| Acknowledgement p99 (s) | 2.4, 4.3, 2.7, 1.8; 3.2, 4.2, 3.0, 4.1 | 1.3, 1.9, 2.5, 0.9; 2.1, 2.2, 2.3, 1.5 |
| Acknowledgement p50 (ms) | 429 to 677 | 191 to 708 |
| Disconnections | 1,469 to 1,591 | 1,474 to 1,531 |
| Failed streams | 1,208 to 4,426 | 1,296 to 4,028 |
| Capacity lost to lost leases | 0.19 to 0.63%, mean 0.42% | 0.39 to 0.84%, mean 0.59% |

The last row is presumably the cost of reconnecting later to a gateway that cannot admit everyone.

## Recovery with TLS

Two runs of 0.7.0 with 3,000 TLS workers on a busy machine had recovered in 8 s, against 5, with an acknowledgement p99 near 1 s. `cpu-cost.toml` with two gateways of one process, one of which is killed,
reproduces both. Everything shared five cores, at a load average of 55 to 70 on 32.

| Handshakes | Recovery (s) | Peak handshakes a second | Ready to acknowledgement, p99 (s) |
|---|---|---|---|
| P-384 on the event loop | 6.7, 7.8 | 93, 82 | 9.8, 11.5 |
| X25519 on the event loop | 0 | 152, which was all that arrived | 0.8 |
| P-384 in two threads | 5.6, 7.8 | 104, 98 | 5.0, 9.8 |
| P-384 in six threads | 0.5, 7.5 | 117, 93 | 2.9, 8.3 |

**The recovery is the key exchange.** Workers arrive at 150 a second, and the survivor admitted under 100, with 600 in its queue. OpenSSL releases the GIL for a handshake, so handshakes now run in threads.
The table does not show that they help: the fleet pays as much for each handshake, on the same five cores. So I measured the listener alone, beside a load of half a core, with a client that replays one ClientHello. Three alternating runs:

| Threads | Handshakes a second | The load's delay, p99 (ms) |
|---|---|---|
| None | 86, 83, 87 | 12 |
| **2** | 224, 233, 249 | 3.4 |
| 6 | 292, 284, 317 | 7.5 |

Two are enough for that arrival rate, and bound what a flood can take. A connection stays in the fair queue until a thread is free, and the threads' time counts toward the
[limit on forced accepts](gateway-overload.md#shedding-that-sustained-itself). Recovery within 5 s with P-384 is therefore expected on a gateway with spare cores, but these runs have not shown it.

**The p99 is not the failover.** In the four runs whose histories I examined, the acknowledgements over 0.5 s came in stalls of 1 to 6 s at unrelated times, also before the kill and with X25519. The learner's seals, which pass no gateway, took 100 to 400 ms
in them instead of 7. At one reading, some task on the machine was waiting for the disk 22% of the time, so I attribute them to the shared disk. The one run without such a stall had a p99 of 71 ms.

## `beacon-faults` on too few cores

Its p99 of 61 ms, against 50, needs 16 quiet cores to reproduce. On five, with protocol-only workers where the workload allows them, one run was void and had a p99 of 1.1 s. 90% of its acknowledgements over 50 ms came within 13 s of a
publication. Of the gateways' event-loop stalls over 15 ms, 92% of the time was in those in which the process was not computing throughout, so it was waiting for a core. That says nothing about the 61 ms.
