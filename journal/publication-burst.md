# The burst at each publication

## Problem

`beacon` missed one criterion: acknowledgement p99 was 55 ms against 50, with a median of 16 ms. Grouped by second,
the slow acknowledgements all followed a publication, where the p90 was 70 to 380 ms. One second in 30 is 3% of the
samples, so it decides the p99. Each gateway process told its 750 workers within about 25 ms, and they all requested
chunks at once. With TLS and 40,000 workers, 28% of a gateway's CPU time was handshakes for those requests, the stall
outlasted the workers' 0.55 s silence timeout, and they reconnected 21,000 times in 150 s.

## Options

I expected pacing to delay the weights by about as long as it spreads the announcements. It mostly does not: the
operator's egress and the peers' uplinks are the bottleneck for the first seconds, so a worker that starts later
would have been waiting anyway. That holds only if the workers that serve others start first.

Shortened `beacon` runs (140 s), one each, side by side at a load average of 35 to 60 on 32 cores:

| announcements | ack p99 | driver's p99 delay | delivery p50 | delivery p99 |
|---|---|---|---|---|
| 32 per millisecond | 102 ms | 34 ms | 7.9 s | 10.5 s |
| one per 4 ms, serving workers first | 50 ms | 13 ms | 7.1 s | 9.6 s |

Part of the gain is the driver's: its processes stall less, and it reads acknowledgements sooner. A later paced run on a
quieter machine (load 18) had an ack p99 of 28 ms, and delivered in 8.0 s (p50) and 12.0 s (p99), against 7.7 s and
9.1 s in the first unpaced run; the weight planner had changed in between.

The spread is capped at a tenth of the last step, so short steps and large processes are not slowed. Chunk connections
now also outlive a step, which removes most of the handshakes.

## Result

Full runs with the machine to themselves have an ack p99 of 26 ms (`beacon`) and 41 ms (`beacon-faults`). Two runs at once
gave 53 to 176 ms. Their slow periods, stalls of up to 2 s and half-minute plateaus at 38 ms, fell in the same wall-clock
seconds, so I attribute them to the shared disk.

I suspected the pacing when `training-events` began to starve the learner. One run per 8-core machine:

| variant | token efficiency | seconds starved |
|---|---|---|
| as shipped | 0.64, 0.66, 0.68, 0.69 | 20 to 31 |
| no pacing | 0.64, 0.67, 0.67 | 21 to 24 |
| without the step that changes 30% of the weights | 0.94 | 0 |
| catch-up deltas weighted 64 instead of 8 in the upload pacer | 0.72, 0.77 | 0 |

So it is the large delta, which presumably loses bandwidth to newer ones once it is no longer the newest. The higher
weight is not adopted, because I have not measured what it costs newcomers and up-to-date workers.
