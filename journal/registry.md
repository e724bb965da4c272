# 40,000 workers on separate machines

With 0.2.0, `registry` passed one of four full runs, with an acknowledgement p99 of 99, 103, 147 and 140 ms against 100.
0.3.0 passed two of three, with 73, 79 and 129 ms. So did 0.4.0, with 97, 70 and 102 ms.
The sections follow the releases, and [Full runs of 0.4.0](#full-runs-of-040) has that release's figures. [time-breakdown-registry.md](time-breakdown-registry.md) has 0.7.0's.

All runs used 8-core AMD EPYC virtual machines with TLS: three ledger nodes, six gateways, a verifier, a learner and 25
to 27 for the fleet. Their network is tunnelled, which takes about a core on a ledger node. They share their hosts, and
that is the largest source of noise. The same log cost the state machine 190 ms a second on one quiet machine and 450 to
700 ms on the others, and a machine's speed changed by the minute. Before each run I gave the ledger the machines that
had been fastest in the previous one. The quiet machine was taken back before the full runs.

## The first attempt

With one event loop per replica, a valid run missed four criteria: goodput 15.1 million an hour, token efficiency 0.896,
acknowledgement p99 1,812 ms, and 7.8 s to recover from a gateway's death. The leader's core was saturated. On the way
there:

- The 7 GB disk holds 95 s of intake, so incomplete groups are now released near the limit. I first blamed the verifier.
- A learner that claimed, read and sealed 2,048 samples at a time trained on under 1,300 a second.
- Gateways took an overloaded ledger for isolation, and expelled their workers.
- TLS handshakes after each publication took 28% of the gateways' CPU time (publication-burst.md).

The replica then became two processes (replica-processes.md), and the state machine and the stores became cheaper. That
alone held 4,650 samples a second. The rest of this entry is about the acknowledgement p99, which must be under 100 ms.

## Method

A tracer outside the repository logged, for every process and second, its CPU time, page faults, event-loop lag,
garbage collections, and each command that took over 10 ms. With the driver's latencies grouped by second, that names
the stage behind every slow second. `rollex_intake_stage_seconds` is the part that was worth keeping.

The runs below are shortened, one each, and most change several things on different machines. So the p99 column does not
separate the gains. The next table gives each change's effect on the stage that it touches.

| run | seconds | new in this run | ack p50, p99 (ms) | the slowest stage |
|---|---|---|---|---|
| 1 | 170 | the replica in two processes | 139, 745; void | stores at 100%; collections everywhere |
| 2 | 170 | fewer writes; a command follows each write at once; rarer collections | about 65, 863 | the ticks after a publication; dictionary resizes of 100 to 460 ms |
| 3 | 170 | cheaper state machine and stores; short ticks; claims of 256 | 69, 241 | each claim scanned the straggling groups |
| 4 | 400 | reveals overtake a command | 58, 225 | the 10 s after each publication |
| 5 | 170 | indexed claims; a slow leader | 71, 262 | the same, and the leader's consensus loop at 72 to 87% |
| 6 | 170 | plans paced; 24 gateway processes; slower ticks; the quiet machine leads | 36, 98 | gateways, after one was killed |
| 7 | 375 | none, but slow leaders | 62, 523 | the applier saturated for 5 to 15 s at a time |
| 8 | 250 | the leader prefers reveals | lost a machine; about 46, 270 at the gateways | the same, less often |
| 9 | 250 | that preference corrected by the backlog; reveals travel alone | 49, 184 | one gateway with twice its share of workers |
| 10 | 250 | the fleet connects gradually; 30 gateway processes | 45, 119 | the first publication after the gateway's death |
| 11 | 190 | announcements paced by CPU load | 46, 129 | the same |

## Each change

| change | before | after |
|---|---|---|
| Fewer writes and rarer collections in the stores | write p50 23 ms, p99 165 ms | 12 ms, 115 ms; 8 ms, 40 ms with the stores' own changes |
| Fleet processes scan only young objects | collections of 35 to 340 ms; p99 scheduling delay 65 ms | 15 ms at the median; 36 ms |
| Overlapping claims of 256 | about 1,050 seals over 10 ms on three replicas, median 24 ms | 157, median 12 ms |
| A stored reveal uses a second command if one is in flight | gateway's p50 is the command's plus 38 ms | plus 26 ms |
| Each plan is sent with its announcement, over a quarter of a step | in the 3 s of a publication, 20 to 57% of acknowledgements over 100 ms with slow leaders, 7 to 13% with others; write p99 55 to 90 ms | 1 to 4% before any fault; write p99 20 to 50 ms |
| 24 or 30 gateway processes instead of 48 | leader's consensus loop at 60 to 72% | 45 to 63% |
| The leader prefers reveals, corrected by the backlog | median command up to 150 ms in the worst 3 s | at most 28 ms |
| The fleet connects at 2,000 workers a second | busiest gateway 2.4 to 4.0 GB, others 1.0 to 1.7 GB | all within 2.0 GB |
| A failed call makes no reference cycle | 12,682 unreachable objects after 200 writes to dead stores | 350 |
| The oldest workers download from the gateway | 38 to 49% over 100 ms for 3 s, at the first publication after a gateway's death | 10 to 12% for 1 s |

I did not isolate the slower ticks (one per 96 KB of log or 45 ms, from 64 KB or 20 ms) or the verifier's 50 ms interval.

### Plans

A download plan carries the file's index, which is 16 KB. Announcements were paced, but plans were not, so the gateways
sent 640 MB in the first second of every step. I had put that second down to garbage collection.

### Acknowledgements pass other work

On an ordinary machine the applier is 55 to 70% busy, and a neighbour on its host can push it past 100% for seconds. Only
the leader can reorder work, before it enters the log. It now proposes commands with reveals at once, and all others only
while the applier is predicted to have under 8 ms of work. That delays commits, leases, verdicts and seals instead, and
token efficiency stayed at 0.978.

The first version (c78d122) still let the median command reach 130 ms. Its prediction summed the measured time of each
job, which omits the applier's socket I/O, so under overload the real queue grew unnoticed. The real backlog is now a
floor under the prediction. A command with one reveal also carried every commit and demand, so a gateway sends reveals by
themselves after a command has taken over 30 ms. Always separating them would add commands at light load; I did not
measure that.

My floor had a bug that a review found: a leader elected while its applier restored a snapshot saw an enormous backlog,
and deferred everything but reveals for its whole term. 5de4391 bounds it. At 8,800 samples a second on one machine the
preference made no clear difference: p99 40 and 85 ms without, 44 and 58 ms with.

### The publication after a gateway's death

The workers that start last get the gateway's own streams, so that the same ones reuse their TLS connections. But last
meant newest, and so the dead gateway's workers all made their handshakes within two seconds. I tried feedback first:

- Pausing for four times the loop's lag beyond 5 ms (c91f77e). A saturated loop lags by only 10 to 25 ms, so it did little.
- Slowing by up to three times while the process is over 70% busy. That gave 38% of slow acknowledgements instead of 49%,
  which is within the noise. It stays, because unlike lag it does not react to other processes on the machine.

Reversing the order of the workers removed the cause.

### Wrong guesses

- I expected TLS handshakes after one of six gateways died to need pacing. Recovery was 0.5 s in the first run, once the ledger
  answered promptly, and I built none.
- Claiming more often did not shrink the claims. The learner's cycle of claim, read and seal took 0.4 s whatever the
  interval, so the claims had to overlap.
- Smaller claims first made things worse: each had a fixed cost of 10 ms, and the applier's time in claims rose from 40 to
  120 ms a second. An index cut it to 20 ms.
- I took a gateway's 4 GB for a leak. It was the quiet machine: 40,000 workers connected within a second, those on slower
  gateways timed out, and they moved there. The driver now connects them over 20 s, before time 0. Rebalancing came
  later (gateway-overload.md).
- The 80 to 92 GB that ledger nodes seemed to write is the kernel's per-process count, which adds a whole folio for each
  small write. The device's own counter shows 43 GB for about 40 GB of payloads.

## Full runs of 0.2.0

These are all the runs of the unchanged workload since the first attempt, with 27 fleet machines, the checker on and the
tracer off. The commits differ in the leader's batching and in the pace of announcements, and the machines differ too. I
attribute the spread to the machines, but did not alternate the commits to show it.

| metric | f4a3129 | d57bd6b | efa9c0e | cde2066 | criterion |
|---|---|---|---|---|---|
| verdict | passed | failed | failed | failed | |
| ack p99 (ms) | 99.1 | **102.9** | **147** | **140** | 100 |
| ack p50, p90 (ms) | 49, 68 | 49, 71 | 53, 85 | 55, 89 | |
| goodput (million an hour) | 16.48 | 16.47 | 16.43 | 16.45 | 15.5 |
| token efficiency | 0.979 | 0.978 | 0.978 | 0.978 | 0.90 |
| yield | 0.997 | 0.996 | 0.996 | 0.996 | 0.96 |
| forged share | 0.00026 | 0.00029 | 0.00026 | 0.00028 | 0.002 |
| violations, honest bans, starved steps | 0 | 0 | 0 | 0 | 0 |
| recovery: leader, gateway (s) | 0, 0 | 0, 0 | 0, 0.2 | 0, 0 | 5 |
| worst fleet process's p99 delay (ms) | 24 | 20 | 35 | 33 | 50 |
| worst stolen CPU time, 50 to 150 s: ledger, gateway | 14%, 11% | 13%, 4% | 1%, 8% | 12%, 22% | |
| from the empty node's start until it votes (s) | 10 | 12 | 41 | 49 | |
| until its store has every trainable payload (s) | 39 | 42 | 41 | 49 | |
| until its store has every blob (s) | 65 | 63 | 61 | 60 | |

A recovery time of 0 means that 90% of samples were still acknowledged within 1 s. In the first two runs the empty node
voted before its store was repaired, which it should do only if the other two stop committing for 1 s. They had not. I
suspect that it withheld its own writes while its applier caught up, and so saw no commit; 1673820 changed that rule.

| machine, all four runs | mean cores | peak cores | peak RSS | peak disk | written to the device |
|---|---|---|---|---|---|
| ledger nodes | 1.7 to 2.4 | 4.0 | 2.1 GB | 6.2 GB | 42 to 44 GB |
| gateways, five processes each | 1.3 to 2.1 | 5.0 | 2.3 GB | | |
| verifier | 1.2 to 1.5 | 2.5 | 0.5 GB | | |
| learner | 0.4 to 0.5 | 0.8 | 0.2 GB | | |
| fleet | 1.1 to 2.2 | 7.4 | 2.0 GB | | |

Cores exclude the tunnel. Clock error between machines was at most 25 ms.

## Gateway machines with 0.2.0

Acknowledged samples a second between 30 s and 60 s, which includes the first publication. The fleet offers about 4,700.
Each row is one run without a fault until then; the first is from the first full run, and the others are short runs of
cde2066.

| gateways | samples/s | mean cores each | remarks |
|---|---|---|---|
| 6 | 4,700 | 1.4 to 1.8 | |
| 4 | 4,690 | 2.1 to 2.5 | ack p50 35 ms, p99 106 ms; 132 disconnections |
| 2 | 3,380 | 5.9 | 2,670 in the next 30 s, with 17,000 workers connected; 42,500 disconnections |
| 1 | 1,710 | | 34,000 workers connected |

Two gateways did 1,650 in the first attempt, but they still collapsed after a publication instead of slowing down.

## After 0.2.0

0.2.0's median was about 50 ms, with stalls on top. The tracer now also sampled the stack of any event loop that stalled for
22 ms, and each machine's *steal*: the share of its busy time that its host gave to others. These are all the traced runs
with six gateways, one each. Runs 1 and 2 include the seconds after a fault that the criterion exempts.

| run | seconds, faults | new in this run | ack p50, p99 (ms) | write; command (ms) | worst steal: ledger, gateway |
|---|---|---|---|---|---|
| 1 | 170, both | 0.2.0 | 90, 2,763 | 19, 212; 23, 134 | 55%, 42% |
| 2 | 170, both | short claims, seals and verdicts | 45, 164 | 11, 50; 14, 50 | 21%, 27% |
| 3 | 170, both | collections on a timer | 58, 149 | 16, 47; 21, 79 | 14%, 17% |
| 4 | 170, both | rarer full collections; the stores' commit thread; slower announcements | 46, 112 | 10, 45; 14, 56 | 5%, 28% |
| 5 | 400, both | rebalancing; paced catch-up | 46, 92 | 9, 27; 17, 54 | 11%, 16% |
| 6 | 190, none | the new pacer; constants alternated | 49, 101 | 13, 34; 22, 73 | 12%, 15% |
| 7 | 190, gateway | three processes per gateway | 47, 240 | 11, 69; 18, 80 | 21%, 56% |
| 8 | 400, both | five again; 16 ms between writes; 16 reads per call | 40, 107 | 10, 43; 15, 64 | 18%, 20% |
| 9 | 230, leader | an ineffective limit on unsent replies | 44, 108 | 10, 35; 21, 68 | 22%, 14% |
| 10 | 230, leader | an effective one | 53, 671 | 13, 279; 21, 87 | 27%, 43% |
| 11 | 215, leader | hedges follow the next store's latency | 39, 92 | 9, 34; 14, 61 | 14%, 12% |

Steal decides more than any change does. In run 7 the gateway with 56% had a p99 of 266 ms, and the one with 2% had 70 ms.
A CPU test before a run does not predict it: run 1's worst machine was the fastest of the 38 in that test. The steal of earlier runs
predicts it weakly, so I chose the ledger's and the gateways' machines by that.

The ledger's own changes are in [acknowledgement-latency.md](acknowledgement-latency.md),
[blob-store-latency.md](blob-store-latency.md) and [state-machine-cost.md](state-machine-cost.md).

### Garbage collection

CPython collects when allocations exceed deallocations by a threshold. A gateway replaces every connection's futures and timers
without moving that count, so each young collection scanned all of them. Every role now collects its young objects ten times a second.

| | 0.2.0 | on a timer |
|---|---|---|
| A gateway's young collections: p50, p99 | 34, 70 ms | 1, 7 ms |
| Share of a gateway's time in stalls over 25 ms | 0.16 to 0.28% | 0.01 to 0.02% |
| A fleet process's collections: p99 | 24 to 38 ms | 14 to 17 ms |

Full collections were harder:

- I first gave them 0.02% of the time, judged by the previous one. That was measured before the workers connected. So 19 of 30
  processes paused, for 235 ms at the median, most in the same five seconds, to free 1,600 objects each. They now run when the heap has
  doubled, or after 30 minutes.
- I expected closed connections to leave cycles. After 6,000 closed or aborted TLS sessions a full collection found none, and
  the process stayed at 148 MB. The trigger by growth remains as the bound on cycles that I have not found. It costs a pause of 0.3
  to 0.6 s when a process first reaches about 2,600 workers.
- In a fleet process one took up to 580 ms, inside the measured latency. Those processes run none, as before.

### Reads during a rebuild

In runs 8 and 9 most slow acknowledgements came while the emptied store was repairing, when a write needs both other stores. One of
those stalled for 50 to 330 ms at a time, and grew from 300 to 775 MB. It was buffering replies to reads, and TLS copied the whole
buffer in one step.

A read is hedged after four times the best store's latency. The emptied store answers at once that it lacks a blob, which cut that
delay to its minimum of 20 ms. Reads then went to both other stores, and an abandoned read is still answered, so nothing limited their
queue. I inferred this from the code and reproduced it in a test; I did not count the hedges of those runs.

| run | change | surviving stores: peak memory, longest stall | write p99 |
|---|---|---|---|
| 8 | none | 653 MB, 127 ms | 43 ms |
| 9 | a read waits until its connection is writable | 776 MB, 332 ms | 35 ms |
| 10 | it also holds one of the connection's eight slots until it has replied | 354 MB, 56 ms | 279 ms |
| 11 | and the hedge delay follows the latency of the store that would get the hedge | 276 MB; 26 ms, and 124 ms on a machine that lost 2.8 cores to steal | 34 ms |

The first fix cut the stalls of a small test server from 330 ms to 50, and did nothing in the store. The store's handler suspends after
the check, so every queued read passed it before any replied. The second alone gave the worst run. The stores no longer stalled but
were saturated, presumably by the duplicate reads; that run also had the most steal of the four.

### Alternating within one run

The machines change too fast to compare two runs. So the tracer switched constants in all processes at random, once a second (runs 6
and 7), or with each version (run 5).

| setting | ack p50, p99 (ms) | kept |
|---|---|---|
| 24, 16 or 10 ms between a process's writes | 51.7, 101; 48.4, 98; 48.1, 103 | 16 ms, for 35 to 40% more writes and commands |
| The pacer's window factor, 16 or 4 | 50.0, 104; 48.8, 97 | 6 |
| 3 or 6 ms between the leader's urgent batches | 49.2, 101; 49.5, 100 | 3 ms |
| 16 or 64 other operations in a command with reveals | 48.6, 98; 50.1, 103 | 16 |
| 48 or 100 ms between commands without reveals | 49.6, 100; 49.1, 102 | twice the write interval |
| The ledger's three busiest threads unpinned or pinned to cores | 46.6, 229; 48.3, 248 | unpinned |
| A thread switch interval of 0.2 or 2 ms | 47.6, 248; 47.3, 234 | unchanged |
| Announcements over 4 or 7.5 s | the p99 of a publication's 12 s exceeds the rest of the step's by 6 to 36; by 21 to 28 | 4 s |

With three processes per gateway, gateways with little steal answered in 35 and 68 ms (p50, p99), against 38 and 75 ms with five. But
they used 85 to 96% of a core at publications, so five stay.

### Not worth changing

- Planning a version takes 7 ms for 1,333 workers and 16 ms for 3,000, once a step. The stalls that I had put down to it were
  collections that its allocations triggered.
- The fleet's processes spend 0.03 to 0.07% of their time in stalls over 25 ms.
- Transparent huge pages on three of six gateways: 0.32 to 0.40 cores a process against 0.39 to 0.41, for 2.3 times the memory.
- The driver read the applier's page tables twice a second to measure its memory. It no longer does, but I did not isolate a gain.

## Full runs of 0.3.0

These are all the runs of the unchanged workload after run 11, with 26 fleet machines, default settings, the checker on and the tracer
off. Before each I gave the ledger and the gateways the machines with the least steal so far. I did not alternate them with 0.2.0, whose
four runs were on other machines.

| metric | 488edb7 | 1101041 | 5ae3a2d | criterion |
|---|---|---|---|---|
| verdict | passed | passed | **failed** | |
| ack p99 (ms) | 72.8 | 79.3 | **129** | 100 |
| ack p50, p90 (ms) | 41, 55 | 43, 60 | 41, 65 | |
| goodput (million an hour) | 16.46 | 16.43 | 16.47 | 15.5 |
| token efficiency | 0.978 | 0.978 | 0.977 | 0.90 |
| yield | 0.996 | 0.996 | 0.996 | 0.96 |
| forged share | 0.00030 | 0.00024 | 0.00023 | 0.002 |
| violations, honest bans, starved steps | 0 | 0 | 0 | 0 |
| recovery: leader, gateway (s) | 0, 0.2 | 0, 0.1 | 1.6, 0 | 5 |
| worst fleet process's p99 delay (ms) | 28 | 10 | 42 | 50 |
| worst steal in the window: ledger, gateway | 13%, 14% | 13%, 20% | 24%, 14% | |
| from the empty node's start until its log is current (s) | 10 | 5 | 8 | |
| until its store has every trainable payload, and it votes (s) | 50 | 46 | 50 | |
| until its store has every blob (s) | 104 | 71 | 87 | |

The third run, on the latest code, missed only the p99. Its slowest acknowledgements came in a few bursts: at 130 to 145, 185, 245 to 255
and 275 s. In each of them one gateway lost 0.7 to 1.8 cores to its host and retransmitted up to 531 TCP segments in 5 s, against
its usual 10 or fewer. One ledger machine lost about a core or
more to its host throughout. I attribute the miss to those machines, but with the tracer off and one run I have not ruled out the commit.

The node never voted before that repair. The times are from its replica's log.

| machine, all runs | mean cores | peak cores | peak RSS | peak disk | written to the device |
|---|---|---|---|---|---|
| ledger nodes | 2.1 to 2.6 | 4.0 | 2.4 GB | 6.7 GB | 41 to 46 GB |
| gateways, five processes each | 1.4 to 2.1 | 5.0 | 3.3 GB | | |
| verifier | 1.5 to 1.8 | 2.6 | 0.5 GB | | |
| learner | 0.4 to 0.5 | 0.8 | 0.2 GB | | |
| fleet | 1.2 to 2.2 | 7.8 | 2.4 GB | | |

## Gateway machines with 0.3.0

Acknowledged samples a second between 30 s and 100 s, which includes three publications, of about 4,660 offered. Each row is one run
without a fault until then. The tracer was on with one and two gateways. I did not repeat four gateways, which
carried the whole load with 0.2.0.

| gateways | commit | samples/s | mean cores each | peak RSS | ack p50, p99 | disconnections |
|---|---|---|---|---|---|---|
| 6 | 488edb7 | 4,660 | as above | | | |
| 2 | ee1971a | 4,660 | 3.8 to 3.9 | 4.3 GB | 65, 309 ms | 23 |
| 1 | 73d9e3e | 3,860 | 4.9 | 9.4 GB | 3.1, 10 s | 4 |

With admission of connections and slower pings alone (4da3814), two gateways still fell from 4,270 to 1,990 samples a second, with
41,573 disconnections. [gateway-overload.md](gateway-overload.md) has the changes.

## After 0.3.0

Instead of waiting for a host to slow a machine, I loaded one machine at a time with a real-time process. The leader's machine
mattered most ([slow-leader.md](slow-leader.md)). Real steal hurts a gateway more than that load does: one with 36% had a p99 of 245 ms,
against 185 ms under a load of 50%. [slow-gateway.md](slow-gateway.md) has the remedy. These are all the traced runs before the final source.

| run | seconds; loaded machines | new in this run | ack p50, p99 (ms) | remarks |
|---|---|---|---|---|
| 1 | 200; ledger, gateway | 0.3.0 | 55, 147 | |
| 2 | 200; ledger, gateway | other machines | 49, 161 | |
| 3 | 200; ledger | the first rule for transfers; two slow ledger machines | 55, 180 | intake fell to 274 a second |
| 4 | 180; ledger, gateway | the second rule; redirects | 51, 185 | intake fell to 855 a second; up to 12,000 handshakes per publication |
| 5 | 180; the same | no hedges between equally slow stores | 48, 156 | full intake, but the learner lagged |
| 6 | 180; the same | serving workers are redirected last; eight concurrent claims | 52, 154 | the same |
| 7 | 365; none, both faults | faster ledger machines | 40, 91 | |
| 8 | 140; none | the slow machines; admission of reads alternated | 62, 116 | |
| 9 | 270; leader, gateways | faster machines; transfers alternated | 41, 116 | |
| 10 | 140; none | the slow machines; a timeout for admission alternated | 58, 144 | one gateway had 30% of steal |

### Where the time goes

| stage, p50, p99 (ms) | run 1, without load | run 7 |
|---|---|---|
| The fleet process, the network and the gateway's socket | 4, 12 | 5, 32 |
| Waiting for the gateway's next write | 8, 17 | 8, 17 |
| The write to two stores | 8, 26 | 10, 31 |
| The command | 30, 71 | 15, 43 |
| of which waiting for the previous fsync | 3, 20 | 1, 8 |
| of which the commit | 9, 28 | 5, 15 |
| of which the applier | 6, 36 | 2, 20 |

The machines differ, and run 1's leader had 20% of steal. In run 7 the median was 34 ms before the leader's death, and 50 to 60 ms while the
slowest machine led and every write needed its store.

The first row is now a third of the slowest acknowledgements' time. At a publication the simulated workers' downloads keep their processes over half
busy, and on a machine with steal they stall for up to 200 ms. Their profile is flat: 31% in the download's task, 14% in the peer's server,
7% in garbage collection. The kernel's receive timestamps would exclude that delay, but would change what the metric measures. I added fleet machines instead.

### Slow stores starved the learner

In runs 3 and 4 the learner read 2,000 samples a second, the disks filled, and admission stopped for 40 s. There were two causes.

**Hedges.** Their delay was capped at 0.5 s. Beyond that latency every read went to all three stores, which sent up to 340 MB/s instead
of 185, and the tunnel dropped packets. The delay now has no cap, and follows the next store's latency while it runs.

| same ledger machines and load | verifier's fetches per second | its reads: p50, p90 | lowest intake in 10 s |
|---|---|---|---|
| run 4 | up to 890 | 252, 3,578 ms | 855 a second |
| run 5 | up to 400 | 51, 290 ms | 4,525 a second |

**Admission.** A store admitted one read in two iterations of its event loop, and puts lengthen those. I first gave the benchmark's learner
eight concurrent claims instead of four. It consumed 4% more, so that is reverted; run 7 still had it. Runs 8 and 10 then changed the stores every 5 s:

| run | admission | learner's claims per second, of 18 needed | its reads: p50, p99 (ms) | ack p50, p99 (ms) |
|---|---|---|---|---|
| 8 | one read at a time | 8 | 196, 2,039 | 57, 115 |
| 8 | four | 11 | 158, 1,357 | 63, 113 |
| 8 | twelve | 15 | 97, 293 | 67, 118 |
| 10 | one, with no timeout | 10 | 106, 1,923 | 52, 108 |
| 10 | one, or after 50 ms | 15 | 110, 597 | 59, 122 |
| 10 | one, or after 20 ms | 14 | 101, 524 | 64, 166 |

Reads and puts compete for one core, so this is a trade-off. A timeout costs nothing on a store that keeps up. I chose 100 ms, which I did not
measure by itself: with eight reads per connection it guarantees the learner about its rate on three stores.

## Full runs of 0.4.0

These are all the runs of the unchanged workload on the final source, b2eef1f, with default settings, the checker on and the tracer off. They
used new machines. A traced run of 100 s, on machines in arbitrary order, ranked them; its ledger had 12 to 21% of steal, and its p50 and p99 were 57 and 100 ms.
Before each full run I gave the ledger and the gateways the machines with the least recent steal, preferring fast ones, and left out three to six of the worst of 45. I did not
alternate the runs with 0.3.0.

| metric | run 1 | run 2 | run 3 | criterion |
|---|---|---|---|---|
| verdict | passed | passed | **failed** | |
| ack p99 (ms) | 96.5 | 69.6 | **102.0** | 100 |
| ack p50, p90 (ms) | 46, 67 | 37, 51 | 46, 67 | |
| goodput (million an hour) | 16.47 | 16.48 | 15.76 | 15.5 |
| token efficiency | 0.978 | 0.979 | 0.935 | 0.90 |
| yield | 0.996 | 0.996 | 0.996 | 0.96 |
| forged share | 0.00027 | 0.00025 | 0.00024 | 0.002 |
| violations, honest bans, starved steps | 0 | 0 | 0 | 0 |
| recovery: leader, gateway (s) | 0, 0 | 0, 0 | 0, 0 | 5 |
| fleet machines; worst process's p99 delay (ms) | 31; 12 | 30; 11 | 28; 24 | 50 |
| worst steal in the window: ledger, gateway | 25%, 13% | 7%, 22% | 15%, 26% | |
| transfers from a slow leader | 1 | 1 | 1 | |
| from the empty node's start until its log is current (s) | 13 | 16 | 11 | |
| until its store has every trainable payload, and it votes (s) | 57 | 48 | 66 | |
| until its store has every blob (s) | 97 | 88 | 106 | |

The choice of machines is a weak control: two of run 1's ledger machines went from under 4% of steal to 24 and 25%. Nine tenths of its slowest
acknowledgements came while the third node was away or being repaired, when every write and commit needed one of them.

Run 3 missed only the p99, and over four fifths of its slowest acknowledgements also came during the rebuild. One fleet machine had 43% of steal. Its workers' p99
was 163 ms, and that of each other machine 95 to 102 ms, so the servers had no margin either. Intake then fell to about 3,000 a second twice between 300 and 350 s,
because the disks were near their limit, which cost 4.2% of the capacity. Samples were older than usual when they were trained on, so I infer that the learner fell
behind while two stores served all reads. The admission timeout of 100 ms may be too long for that case.

| machine, all runs | mean cores | peak cores | peak RSS | peak disk | written to the device |
|---|---|---|---|---|---|
| ledger nodes | 1.9 to 2.6 | 3.9 | 2.1 GB | 6.6 GB | 42 to 46 GB |
| gateways, five processes each | 1.4 to 2.3 | 5.0 | 1.2 GB | | |
| verifier | 1.3 to 1.5 | 2.1 | 0.5 GB | | |
| learner | 0.4 to 0.5 | 0.8 | 0.2 GB | | |
| fleet | 1.0 to 1.8 | 7.9 | 2.3 GB | | |

## Gateway machines with 0.4.0

Acknowledged samples a second between 30 s and 100 s, of about 4,660 offered. Each row is one run without a fault until then. The latencies of
the short runs are from 25 to 82 s, which includes the first publication and its handshakes.

| gateways | source | samples/s | mean cores each | peak RSS | ack p50, p99 | disconnections |
|---|---|---|---|---|---|---|
| 6 | b2eef1f | 4,670 | as above | | | |
| 4 | b2eef1f | 4,660 | 2.7 to 2.9 | 1.6 GB | 42, 153 ms | 0 |
| 2 | b2eef1f | 4,630 | 4.0 | 2.6 GB | 49, 394 ms | 214 |
| 1 | b2eef1f | 2,110, and 1,250 in the last 10 s | 5.4 | 4.2 GB | 12, 40 s | 5,804 |
| 1, the same machine | 0.3.0, traced | 2,020, and 660 in the last 10 s | 4.9 | 6.8 GB | 16, 32 s | 712 |
| 1, a faster machine | b2eef1f | 2,580, and 1,980 in the last 10 s | 5.3 | 4.9 GB | 9, 39 s | 10,659 |

I took the single gateway's rate for a regression from 3,860, until 0.3.0 did no better on that machine. Both runs retransmitted 470,000 TCP
segments in 72 s, so its tunnel was overloaded too. In the traced one, weight downloads timed out, and workers then asked for up to 4,500 new sources and 1,400 plans a second.
0.4.0 had eight times as many disconnections, which I have not explained. I tried the second machine after seeing the first result.

## What is left

- While one ledger node is away, nothing routes around a slow one. Run 1 passed that case by 3.5 ms, and run 3 missed it by 2 ms. Repair competes with the learner's reads
  and with puts on both remaining stores.
- A single gateway that cannot carry the load can still decline instead of levelling off. I have not separated the tunnel's part in that from the
  repeated downloads'.
- With four gateways, some acknowledgements took over 1 s during the first two publications. A gateway does not redirect workers while it announces a
  version, and the announcements' pace ignores CPU time that is lost to the host. I did not trace that run.
- A store's reads and puts share one event loop, which is 70 to 85% busy on the slower machines. With two of those in the ledger, the p99 was over 100 ms without any fault.
