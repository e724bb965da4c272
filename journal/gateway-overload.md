# An overloaded gateway

## Problem

With 40,000 TLS workers, four gateway machines carried 4,690 samples a second on 2.3 cores each. Two machines carried
3,380, then 2,670, with 42,500 disconnections. So overload itself was creating load.

## Method

A reduced `registry` on one 8-core AMD EPYC virtual machine: 3,000 TLS workers for 130 s, and two gateway processes that
share one core with a busy loop. One gateway is killed from 50 s to 70 s. A tracer outside the repository counted
handshakes and messages by second. The fleet offers about 350 samples a second.

Each cell has one run on each of three machines, always in the same order, from 30 s on. Their speed changed by the
minute, and the third was the slowest. Each row adds to the one above, except that the last two both add to the fourth.
The last row also has that hour's changes to the ledger and the garbage collector.

| Variant | Samples/s | Ack p50 (ms) | Ack p99 (s) | Pings/s | Disconnections; the kill causes about 1,500 |
|---|---|---|---|---|---|
| 0.2.0 | 316, 309, 302 | 180, 223, 319 | 2.0, 0.9, 1.8 | 303, 370, 619 | 1,555, 1,497, 1,506 |
| Admission of connections | 310, 324, 258 | 149, 299, 543 | 2.2, 1.8, 3.8 | 491, 627, 1,007 | 1,921, 1,744, 2,643 |
| Rebalancing, and the backlog delay that was later removed | 285, 253, 228 | 296, 369, 621 | 2.6, 5.4, 6.1 | 565, 785, 988 | 2,560, 3,161, 2,729 |
| Slow pongs back off pings and timeouts | 320, 332, 299 | 376, 96, 601 | 1.5, 0.9, 3.0 | 209, 98, 305 | 1,479, 1,498, 1,558 |
| X25519 | 341, 341, 291 | 22, 48, 317 | 0.3, 1.5, 3.2 | 22, 76, 127 | 1,504, 1,508, 1,784 |
| No X25519, but the silent connection is kept, and payloads are sent once | 340, 329, 314 | 24, 77, 152 | 0.3, 1.3, 1.1 | 14, 116, 139 | 1,478, 1,474, 1,511 |

Admission and rebalancing made it worse at first. 0.2.0 had protected its surviving gateway by accident, since 900 to
1,100 workers never got in. Admitting them exposed the next loop.

## Four feedback loops

### Handshakes for clients that have left

The event loop started every handshake at once, so under a burst all finished after the worker's 2 s timeout. In one
5 s interval a full core made 1,707 handshakes and received 3 hellos.

The gateway now accepts TCP connections into a queue. It takes the newest, skips those that the client has closed, and
starts one only when four iterations of the event loop take under 0.3 ms, or else every 20 ms. That test uses wall time,
because a process that shares its core is saturated well below 100% CPU. There is no fixed rate, since 500 a second
would need 3 s for a dead gateway's 1,500 workers.

| Variant | From version 0 until 3,000 workers are connected through one core (s) |
|---|---|
| 0.2.0 | 42, 54, 56 |
| Admission | 18, 21, 22 |
| With X25519 | 7, 11, 12 |

A handshake was also dearer than it need be. These machines' OpenSSL configuration prefers P-384, for which OpenSSL 3.0
uses generic arithmetic. In memory, with no sockets:

| Group | Server (ms) | Client (ms) |
|---|---|---|
| The machines' default | 2.4 to 3.4 | 2.8 to 4.0 |
| P-384 | 2.06 | 2.40 |
| P-256, after a HelloRetryRequest | 0.37 | 1.39 |
| X25519, likewise | 0.32 | 1.38 |

`gateway.key_exchange_group` selects one. It is off by default: Python can set only a single group, which would
override a host's policy and disable post-quantum groups. Stock OpenSSL 3.0 prefers X25519 anyway.

### Pings

A worker pinged 2.5 times a second while any request was over 0.2 s old, and otherwise sends about 0.5 messages a second. So
once latency passed 0.2 s, pings kept it there. A stall of 0.8 s then disconnected 2,248 of 3,000 workers.

A pong does not involve the ledger, so its delay measures the gateway. A delay of n times 60 ms now multiplies the
worker's ping intervals and timeouts by n, at most 8, with a half-life of a minute. The cost: if a gateway hangs just
after an overload, its workers need up to 7 s to leave instead of 1 s.

A review showed that one 0.5 s stall of the worker itself set the factor to 8, after which a dead connection was kept for 25 s
and its leases were lost. One pong now at most doubles the factor, and the connection is kept for at most 12 s after the
failover begins. The tables in this entry predate that. One such stall still doubled the next failover, from 1 s to 2 s,
until the worker measured its own stalls with a 50 ms timer after each ping and subtracted them.

### Leaving a connection that still works

With those two changes and the default key exchange, two machines at full scale still decayed, from 4,270 to 1,990
samples a second in 70 s. Their 41,573 disconnections were about one per worker. The saturated machines dropped packets,
which my loopback runs did not, so I infer that a worker's first slow pong already exceeded its timeout.

A worker now keeps the silent connection while it opens another, and uses whichever answers first. An abandoned attempt
that is still in the gateway's queue costs no handshake. Recovery from a paused gateway in `network-faults` took 2.7, 2.8
and 3.4 s, against 3.0 s in 0.2.0 (8-core runs, all but the first void for the driver's delay).

### Payloads sent again

A retry starts from the commit. The gateway answered it while the first reveal still waited for its write, so the worker
uploaded the payload again after 1, 2 and 4 s. Such a commit now shares the reveal's reply, which helps released workers
too. I found this by reading the code, and did not measure it alone.

That made an earlier retry cheap. At 1 s, every lost reply made its sample late, and `network-faults` was a coin toss:
9.7% and 10.2% of samples were late while a gateway dropped replies, against a threshold of 10%, for recovery times of
1.2 s and 14.2 s. At 0.5 s, 3.3% and 5.6% were late, and recovery was 0 s in three runs.

## At full scale

One run of 90 s each, with all four changes and eight processes a machine. The first had faster machines than the
failed run above (2 to 4% stolen CPU time instead of 9%), and the ledger changed between runs too.

| Gateway machines | Samples/s in each 10 s after the first publication | 0.2.0 | Disconnections | Ack p50; p99 |
|---|---|---|---|---|
| 2, with X25519 | 4,400 to 4,890 | | 19 | 60; 483 ms |
| 2 | 4,600 to 4,770 | 3,380, then 2,670 | 23 | 65; 309 ms |
| 1 | 3,200 to 4,670 | 1,710 | 4 | 3.1; 10 s |

So X25519 is not needed, and the benchmark keeps the default. The single machine's memory reached 9.4 GB.

## The reconnection in `beacon-faults`

Seed 1 had missed its acknowledgement p99 twice, with 56 and 91 ms. A third run of 0.2.0 passed with 42 ms, and had
725 acknowledgements over 50 ms among 107,836 between 75 s and 410 s:

| Slow acknowledgements | When |
|---|---|
| 492 | One second at 265 s, when 1,200 workers reconnect and submit 15 s of samples |
| 179 | Within 0.7 s of a publication: up to 12 each with two gateways, and 8 to 47 after one was killed |
| 23 | Two isolated stalls of 60 to 80 ms |
| About 30 | In flight when a fault began |

That backlog is over 1% of all samples, so that second can decide the p99 by itself. It probably did in the two misses,
whose histories are lost. The leader's pause, which I also suspected, contributed none.

The same event with 2,000 workers on one gateway process, without TLS, in three alternating runs:

| Variant | Slow, of about 1,000 backlog samples | Slow, of about 1,600 others | From the network's return to the backlog's last acknowledgement (s) |
|---|---|---|---|
| 0.2.0 | 111, 148, 144 | 43, 42, 38 | 1.8, 1.7, 1.6 |
| Admission, with the ping backoff | 0, 5, 63 | 0, 5, 23 | 1.4, 1.3, 1.6 |
| Workers also delay the backlog by up to 4 s (a7d5b2c) | 9, 6, 0 | 10, 7, 10 | 5.2, 5.0, 5.1 |

I removed the delay. It is steadier, but other workers gain nothing from it, and it mostly moves waiting to before the
reveal, where the metric does not see it.

A full run of seed 1 on 54961c3, which also has changes to the ledger, the planner and the collector, had a p99 of 29 ms
and 75 slow acknowledgements, 38 of them at 265 s. But recovery from the gateway's death rose from 0.5 s to 1.5 s,
against a limit of 3 s. That death follows a publication by 0.3 s, and presumably the survivor now serves its downloads
before it admits the other 1,500 workers.

## What did not help

| Attempt | Result |
|---|---|
| TLS reads of 16 KiB instead of uvloop's 256 KiB, since `malloc` is 4 to 8% of the profile (7f65a76) | 481 against 532 µs a message in one pair of gateways, but 407 against 382 in the next, with `malloc` unchanged |
| One shared read buffer | 501 against 532 µs, within that noise |
| Arrival order while at most 256 connections wait, so that forwarders' weight streams start first (769488a) | 342, 319, 275 samples a second against 340, 329, 314, and more failed streams in two of three runs |
| No TLS session tickets | 6 to 28% of a handshake in three noisy trials, small beside the group |

## What is left

- The CPU time per sample is unchanged. The profile is flat: 43% interpreter, 20% kernel, 12% libc, 8% TLS, 5% signatures.
- Weight streams queue with sessions. On a saturated process their children report them as failed and turn to the
  gateway, so 900 to 3,200 streams were replaced per run.
- Workers of 0.2.0 still ping at the full rate, and still close a silent connection first.
- Recovery from a gateway's death in `beacon-faults` took 0.1, 1.3 and 2.9 s on three seeds, against at most 0.5 s for any fault in three
  of 0.2.0's four runs. The limit is 3 s. I suspect admission: on a shared machine the loop may rarely pass the 0.3 ms test for being idle.
  That was a small part of it; [gateway-recovery.md](gateway-recovery.md) has the cause and the present rules.

## Shedding that sustained itself

With 40,000 workers, 0.7.0's processes shed workers after a publication and stayed overloaded for over a minute.

**Reproduction.** `cpu-cost.toml` with 5,000 protocol-only workers for 180 s, and two gateways of one process that share one core. They need 0.7 cores, and 1.3 after a publication.
One is killed from 62 to 72 s. Handshakes use P-384, as these machines prefer, which takes 5 to 7 ms. One run each, at a load average of about 60 on 32 cores.

| Variant | Workers connected at the end | Disconnections; the kill causes about 2,500 | Samples/s, of 580 offered | Ready to acknowledgement, p99 | Times that workers were shed |
|---|---|---|---|---|---|
| a8d11415; void, with a scheduling delay of 54 ms | 1,456 and falling | 7,710 | 471 | 67 s | 8 |
| Only the first rule below, all CPU savings and two handshake threads; void, with 122 ms | 3,779 and rising | 5,333 | 470 | 51 s | 3 |
| Both rules, and the CPU savings except huge pages | All | 2,532 | 524 | 12 s | 0 |
| Also huge pages, and six handshake threads on the same core | All | 2,496 | 530 | 15 s | 0 |

1. **Handshakes counted as overload.** A slow loop accepted one connection per 20 ms, in batches of up to 8. Those handshakes lengthened the iteration, which made more accepts due.
   With 1,450 workers left, both processes still used the whole core for about 90 handshakes a second, nearly all of workers that they then refused. The resulting lag of 50 to 140 ms
   lowered the limit or kept it from rising. The interval is now at least 20 times a handshake's measured duration, so forced accepts take at most 5%. Others still take the idle time.
2. **A burst counted as overload.** The first publication, before any fault, made one process shed 587 workers for a lag of 140 ms that was ending anyway. A move costs two handshakes, an
   attachment and about ten links, which is 10 to 12 ms, or as much as serving that worker for a minute. A lag under 1 s must now last for 20 s.

**Cost.** A process with a lasting lag between 0.1 and 1 s first sheds 15 s later.

**My regression.** At first every decision waited for 20 s, and `test_gateway_with_a_third_of_its_cpu_time_keeps_acknowledging` failed: 16 and 21 acknowledgements a second in its last two intervals, against 23.
A traced run, which passed with 36 and 31, showed why. The process stayed at 162 workers, with a lag that alternated between 70 and 200 ms and so never counted, and its intake declined. One window now suffices for as long as the limit
is under twice the number of workers. A run beside that traced one levelled off at 44 and 45.

**What is left.** Protocol-only workers do not return to a restarted gateway, so the survivor kept 3,700 workers on half a core. For 10 to 15 s after each publication it lagged by 130 to 220 ms and acknowledged about 200 samples a
second, and then caught up. The acknowledgement p99 was 6 to 9 s. By my count a write and its command take about eight iterations of the loop, and eight writes of 512 KiB are in flight, which gives that rate.
Not tried: more writes in flight, which slow links to the stores forbid; and pausing grants while the loop lags, which risks the stale weights of bug-097.
