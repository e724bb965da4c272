# 40,000 workers on separate machines

`registry` does not pass. It keeps every promise, but the leader's one core is saturated,
so acknowledgements take seconds. This is how it got there.

All runs used 8-core AMD EPYC virtual machines with TLS: three ledger nodes, six gateways, a verifier, a learner and 20
or 26 for the fleet. Their network is tunnelled, which itself takes 0.6 to 1.2 cores on a busy machine. The same
dictionary benchmark varied threefold between machines, and from run 5 on the ledger had three of the fastest. Each row
is one run, and most changed several things at once, so the gains are not separated.

## The bottleneck, as it moved

| run | change | outcome |
|---|---|---|
| 1 | none | 4,650 samples/s for 90 s. Then the stores hit the 7 GB limit and reveals stalled for a minute. 21,000 reconnections |
| 2 | no disk limit, no added ledger delay; profiled | leader at 100%; 28% of gateway CPU in TLS handshakes after publications |
| 3 | paced announcements, several verifier processes | collapse: gateways took overload for isolation and threw out their workers |
| 4 | isolation needs a silent leader; chunk connections reused; incomplete groups released near the disk limit; larger gateway batches | 29 reconnections, ack p50 790 ms; admission stopped for lack of disk after 100 s |
| 5 | the learner claims four batches at once; spare audits rank fewer candidates; a quarter of the snapshots; cheaper status polling and disk model; faster machines | 4,550 samples/s throughout 150 s, disk peak 4.2 GB, no reconnection, ack p50 220 ms, leader at 86% |

I first blamed run 1 on the verifier, whose one process was at 99%. It was the disk: 7 GB is 95 s of intake, and a
sample waited for the slowest member of its group and then for a checkpoint. Run 4 looked like the same problem, but
there the learner was the cause. It claimed, read and sealed 2,048 samples at a time, and at 0.8 s per ledger call that
is under 1,300 samples/s.

About 7% of the leader's profile in run 4 was the benchmark itself: the modelled disk measuring its directory, and a
status query every second.

Huge pages for the replica (`PYTHONMALLOC=malloc`, `glibc.malloc.hugetlb=1`) made random dictionary reads 0 to 32% faster
and allocation 45 to 72% slower in a microbenchmark on three machines, so I did not try them in a run.

## Full runs

Both took a snapshot per snapshot's size of log, twice as often as run 5.

| metric | 20 fleet machines: void | 26 fleet machines: valid | criterion |
|---|---|---|---|
| worst fleet process's p99 delay | 66 ms | 29 ms | 50 ms |
| violations, honest bans, starved steps | 0 | 0 | 0 |
| goodput per hour | 16.22 million | **15.12 million** | 15.5 million |
| token efficiency | 0.961 | **0.896** | 0.90 |
| idle because the disk was full | 0.65% | 7.5% | |
| yield, forged share | 0.995, 0.00028 | 0.994, 0.00027 | 0.96, 0.002 |
| ack p50, p99 | 406 ms, **2,519 ms** | 345 ms, **1,812 ms** | p99 100 ms |
| recovery: leader and its disk lost | 4.1 s | 4.0 s | 5 s |
| recovery: a gateway killed | **15.7 s** | **7.8 s** | 5 s |
| from the empty node's start until it votes | 57 s | 8 s; its store was repaired after 112 s | |

In the valid run the median acknowledgement was 0.5 to 1.5 s from 50 s to 140 s, until leadership moved by itself to
another node. At that latency the learner's seals presumably fell behind again; I did not measure its rate.

| machine, valid run | mean cores | peak cores | peak RSS | peak disk | written |
|---|---|---|---|---|---|
| ledger nodes | 1.6 to 2.0 | 3.4 | 2.4 GB | 6.4 GB | 80 to 92 GB |
| gateways | 1.7 to 2.5 | 8.0 | 2.9 GB | | |
| verifier | 1.7 | 3.8 | 0.7 GB | | |
| learner | 0.4 | 1.0 | 0.3 GB | | |
| fleet | 1.3 to 2.2 | | 2.0 GB | | |

The payloads were 37 GB, so each ledger node wrote them more than twice. Clock error between machines was at most 18 ms.

## Gateway machines

Acknowledged samples a second between 60 s and 90 s of a short run with no fault. The fleet offers about 4,680.

| gateways | samples/s | remarks |
|---|---|---|
| 6 | 4,650 | 1.8 cores on the first gateway |
| 4 | 4,650 | 2.8 cores; 214 reconnections |
| 2 | 1,650 | fell behind after the first publication and did not recover; 16,000 reconnections |
| 1 | not reached | 22,800 workers connected and 1,250 samples/s in the first 30 s; stopped there |

## What is left

`Exchange.apply` takes about 140 µs a sample on these machines, 65% of a core at this rate, on every replica. The
profile is flat and falls on lines that first touch an object, which suggests cache misses in a state of 1.5 GB. Nothing
in it is above 5%, so 100 ms at the p99 needs a different design, such as partitioning sessions and samples among several
state machines, or faster cores. Overloaded gateways need to shed handshakes instead of letting workers time out.
