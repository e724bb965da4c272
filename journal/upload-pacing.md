# Pacing uploads by queueing delay

## Problem

0.4.0 made a volunteer state a rate. Few know it, and too high a figure is as bad as none: on a 20 Mbit/s uplink with a
500 ms queue, unpaced uploads to five peers add 384 ms to the median ping and leave the owner's own upload 1.4 Mbit/s.

All figures are from `python -m benchmarks.uplink` on an 8-core VM: network namespaces, a NAT, CUBIC, 650 KB pieces,
phases of 15 s.

## The signal

| Option | Verdict |
|---|---|
| Ping the gateway, as the prototype did | 20 pings a second from 3,000 workers, and a busy gateway would slow the whole swarm. Not built |
| The kernel's `TCP_INFO` | Differs on each platform. Not built |
| Round trips to peers | They include the peer's own uplink queue, which is busy at the same moment. Not built |
| **One-way delay to five peers, the median** | Chosen. The uplink is what the paths share, and a minority of lying or congested peers has no effect |

Each link's minimum removes the clocks' offset. It may rise by 200 ppm for drift, and an upload pauses for 150 ms every
15 s so that a standing queue cannot become the minimum.

## The controller

Mbit/s to peers, then the added ping's median / p95 in ms. One run each, several at a time.

| Variant | 20 Mbit/s, 40 ms | 5 Mbit/s, 40 ms | 20 Mbit/s, 150 ms |
|---|---|---|---|
| Target 15 ms, gains 3, acceleration 0.5 | 19.0, 18 / 55 | 4.6, 16 / 97 | 18.7, 18 / 60 |
| + probes on links that carry no uploads | 16.8, 24 / 82 | 4.6, 18 / 76 | 15.0, 20 / 178 |
| + those and `SO_MAX_PACING_RATE` at 1.05 times the rate | 16.8, 15 / 111 | 4.5, 30 / 149 | 16.2, 33 / 227 |
| The same at 0.6 times | 18.5, 17 / 74 | 4.1, 14 / 253 | 17.5, 39 / 248 |
| The first, with target 10 ms | 17.9, 18 / 122 | 4.6, 12 / 88 | 15.9, 18 / 175 |
| + six times the integral gain above 60 ms | 18.9, 13 / 32 | 4.3, 4 / 140 | 11.8, 2 / 263 |
| **Target 10 ms, gains 5, acceleration 0.25** | 19.0, 13 / 24 | 4.7, 13 / 37 | 17.1, 10 / 52 |

The wrong guess: a first run on a loaded machine reached 12.6 of 20 Mbit/s, and I blamed the bursts that follow TCP's slow
start on each piece. On a quiet machine the same code reached 19.0, and both remedies made it worse. They are in the commit
"Try probes on download links, and kernel pacing of peer sockets". What mattered was the accelerating growth while the queue is
empty. In a fluid model with 250 ms of feedback delay, an acceleration of 1.0 oscillates around a median of 25 ms where 0.5 holds
the target.

The price is slow recovery: in the 15 s after the owner's upload ends, peers get half of the link.
docs/reference/performance.md has the final figures.

## Limits

- The owner's bulk upload wins gradually. It averages 60 to 85% of the link in its first 15 s.
- A worker starts at 4 Mbit/s, so on a 1 Mbit/s uplink it fills the queue for its first few seconds.
- Scheduling jitter looks like queueing, as that first run shows. Wi-Fi and random loss are untested.
