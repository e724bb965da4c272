# The gateway's CPU time

## Problem

Two targets depend on it. `beacon` may use two cores in all for ledger and gateways, and used 2.3 to
2.6 at only 350 samples a second. And `rollex bench saturate` spent 290 µs a sample in gateways and
270 µs in workers, over half of the machine's total.

All figures are from a 32-core AMD EPYC virtual machine with Python 3.11.7, on 12 of its cores, while
other jobs used the rest.

## Floors

| Operation, warm | Gateway | Worker |
|---|---|---|
| Ed25519, libsodium | Verify: 78 µs | Sign: 30 µs |
| BLAKE3 of 16,016 bytes | 12 µs | 12 µs |
| Kernel, by `perf`: sockets, with three copies of the payload to the stores | 55 µs | 32 µs |
| Sum | 145 µs | 74 µs |

The rest is the interpreter, with a flat profile.

## Under saturation

Ten cores' worth of processes, 300 identities, memory-backed disks, 5 s windows, three interleaved
runs. The two gateways are the bottleneck. Each row adds to the one above.

| Change | Gateway, µs per sample | Samples/s | Ack p99 (ms) |
|---|---|---|---|
| Before | 287, 279, 268 | 6,614, 6,848, 7,043 | 175, 172, 162 |
| One write per connection and loop iteration, with no coroutine per frame | 263, 264, 259 | 7,066, 7,086, 7,155 | 169, 167, 171 |
| Frozen heap, and a young collection every 20,000 objects instead of 700 | 242, 231, 242 | 7,613, 8,038, 7,556 | 106, 102, 109 |

I expected uvloop to merge the writes of one iteration. `strace` showed one `write` per 19-byte
acknowledgement. The collector was 6% of the time but over a third of the p99.

Two smaller changes, each timed alone:

| Change | Before | After |
|---|---|---|
| Test log-probabilities for NaN with a byte search instead of `all`, in every role that decodes a payload | 3.1 µs | 1.8 µs |
| Read a cached file of 320 chunks without Python calls per chunk | 199, 197, 192 µs | 112, 109, 107 µs |

### What did not help

| Attempt | Result |
|---|---|
| The same merged writes in the worker, with the demand in the commits' write (commit 64b1e06) | 198, 196, 196 µs against 200, 201, 191. It needs aiohttp's transport and its own masking, so it was reverted |
| Ed25519 from OpenSSL (`cryptography`) | Verify 136 µs, sign 42 |
| From Debian's libsodium through `ctypes` | 75 to 79, and 27 |
| From ed25519-dalek (`solders`) | 66, and 61 |
| From ed25519-zebra | 59, and 54. It saves 2% of the machine's total per sample, but adds a dependency whose rules for valid signatures differ from those that check a ban's evidence |
| From AWS-LC (`awscrt`) | Its Python binding cannot sign or verify |

## Under Beacon's load

Here a gateway process spent 2.3 ms a sample, eight times its cost under saturation. My first guess was
the weight streams and their pacing, but they are 8% of the profile, and heartbeats and metrics are less.
The cost is per wake-up: a process wakes 400 to 500 times a second, presumably with cold caches. Under
the profiler a small socket write took 75 µs and decoding a payload 108 µs, against 6 µs in a loop. The
ledger pays in the same way for each write and command, and at an interval of 6 ms most writes held one
sample.

So small writes now wait for 15 ms. The command with their reveals follows at once, so a reveal waits
for one interval and not two. Commits, demands and heartbeats share that command, or wait for 30 ms. A
batch that is large enough does not wait, which leaves heavy load as it was. A gateway process now sends
about 45 writes and 55 commands a second.

Cores over one step of 30 s, in runs of 62 s on a real disk. Each row adds to the one above.

| Change | Gateways | Stores | Replicas and appliers | In all | Ack p50; p99 (ms) |
|---|---|---|---|---|---|
| Before | 0.81 | 0.76 | 0.71 | 2.28 | 20; 109 |
| Merged writes and rarer collections | 0.71, 0.75 | 0.71, 0.76 | 0.65, 0.72 | 2.09, 2.23 | 19; 33, 39 |
| Longer intervals | 0.69, 0.69, 0.69 | 0.61, 0.63, 0.61 | 0.69, 0.71, 0.71 | 1.99, 2.03, 2.00 | 21; 40, 37, 38 |
| The stores' and replicas' own changes of the same day | 0.69, 0.64 | 0.63, 0.56 | 0.70, 0.62 | 2.01, 1.82 | 21; 41, 41 |
| One process per gateway instead of two; not adopted | 0.54, 0.53 | 0.51, 0.51 | 0.72, 0.70 | 1.77, 1.74 | 23; 47, 42 |

A last alternation, at a load average of 15 to 25, gave 1.85 and 1.86 cores against 2.32 before, with
acknowledgement p99s of 43 and 98 ms against 103. Ten thousand idle workers take 550 MB with TLS, as
before, and 0.10 cores instead of 0.17.

The replicas gained nothing from fewer commands, presumably because the leader already groups them every 10 ms. A
longer interval would save more, but adds directly to an acknowledgement p99 that is 10 ms from its limit.

One process per gateway is the default configuration and is enough for this load. The workload driver
still starts one per allowed core, since the registry needs them all after a publication, and no rule
on `[environment]` and `[learner]` gives both.

A gateway thus uses 0.34 cores with two processes and 0.27 with one. The aim of 0.15 is missed: it would
take fewer wake-ups than the three messages per sample that workers send.

## A realistic fleet over TLS

Release 0.7.0, with [protocol-only workers](protocol-only-fleet.md) and `cpu-cost.toml`, on five cores of a 32-core Xeon machine at a load average of 30 to 80.
A signature check takes 100 µs there. Two runs differ by more than most changes gain, so the rows marked *paired* ran both variants at once, as the two gateways of one cluster.
Each row is one run.

| Change | Without | With | Kept |
|---|---|---|---|
| Download connections stay open for 27 minutes, not 45 s: the handshakes' share of the profile | 15 to 25% | Under 1% | Yes |
| Binary frames are handled in the socket's callback, not by the connection's task; paired, cores | 0.478; 0.483 in an earlier pair, which handshakes dominated | 0.447; 0.500 under `perf` | Yes, on weak evidence |
| Credit queries in batches: the leader's queries a second, with 3,000 workers | 134 | Not counted; at most one a second per gateway process is for credit | Yes |
| 5,000 workers in a process, not 2,500: µs a sample | 1,530 | 1,310, with 12% of handshakes left over from the start | No, see below |
| The event loop polls every 8 ms; paired, cores | 0.406 | 0.363, but the cluster's acknowledgement p50 rose from 27 to 60 ms | No |

- **Handshakes.** The operator's egress covers only some workers in each step. One that got no grant lost its idle connection, and opened another in the burst after the
  next publication. These machines' OpenSSL prefers P-384, which takes 4 ms there. The acknowledgement p90 was 2 s with 4,000 workers. TCP keepalives now hold the routers' mappings,
  and anonymous connections keep their 60 s by a timer of their own.
- **Callbacks.** I expected far more from them. aiohttp still parses, validates and buffers, and control frames and exhausted budgets take the old path, so no limit changed.
  It reads two private attributes of aiohttp's queue. A parser of our own could save at most the 3% that aiohttp's now takes, and picows took six times the memory in a prototype.
- **Credit.** Each query took a round of Raft heartbeats. In a replica's profile, followers received twice as many appends as they wrote.
- **Wrong guess: the tracker.** Its messages and the mesh's repair are 8% of the profile. The weights' cost is mostly the HTTP responses to grants: 0.7 ms each, in six writes,
  whose short turns let receivers forward early. I left those. The repair now yields between its passes, which is not measured alone.
- **Garbage collection** is 2 to 3%, so I did not change it. Nor did memory per connection change: it is about 110 KB per worker with both connections.

Over half of the time is the interpreter, in about 960 calls per sample, of which no function has more than 3%. The same code takes 230 µs a sample under `saturate`:
77 for the signature, 25 in the kernel and 12 for hashes. So 150 would need a faster Ed25519 or fewer checks, and every signature is still checked.

### At 40,000 workers, the gain did not hold

On a quiet 32-core EPYC machine that also ran the fleet, 12 processes of 3,333 workers took 1,560 µs a sample, against an aim of 700, and 0.6.0's 1,620 at 3,000 workers without TLS.
Under `saturate` they took 362, against about 330 for 0.6.0, which had another load generator. I had expected a quiet machine to halve the figures above. It was 60% busy, and nothing was cheaper.

Each process used 0.52 cores between publications and 0.76 to 0.87 after one, when the learner's claims also load the applier and the stores. Writes to workers rose from 7% of the profile to 17%.
I infer pings: a worker pings when a reply is 0.2 s late. In the runs with faults, and in one without on a slow host, processes reached their lag limit and shed workers. The handshakes of those then took 22% of the profile, and
the overload lasted for over a minute. So the driver plans one process per 1,500 workers again. That many processes have not been run at this size with 0.7.0.

Not tried: fewer reservations, which cause two demands per sample; one session-wide notice in place of pings while the ledger is slow; and shedding only when other gateways have room.

## The burst, the frame path and huge pages

`cpu-cost.toml` with 5,000 workers and two gateways of one process, each with one variant, on five cores of a 32-core Xeon machine at a load average of 40 to 60.
The figures are cores over two steps, with X25519 for the initial connections. The gateways' shares of the workers differ by up to 7%, so the gain is per socket read. Each row is one run.

| Change | Without | With | Gain |
|---|---|---|---|
| The heap in huge pages, with a prototype that used a thread | 0.482 | 0.429 | 9.5% |
| A response of up to 1 KiB is one write, not seven, and starts no task; the first burst of a run that was disturbed later | 0.64 | 0.585 | 9% of the burst, and a quarter of all writes |
| Fewer layers per frame, a reply in the callback of its request, and TLS reads that allocate only the record's size | 0.454 | 0.451, with 7% more workers | 3% |
| Empty waiting lists have no timer | | | 60 wake-ups a second; not measured alone |
| **All**, at b7fe395b against a8d11415 | 0.482 | **0.389** | **18%**: 1,650 to 1,350 µs a sample |
| The same run, in the 9 s after a publication | 0.69 | 0.53 | |
| All, at 3e9e20f4 | 0.416 | 0.343 | 17% |
| The same, with the gateways swapped | 0.430 | 0.350 | 17% |

Resident memory stayed at 357 MB. The second row helps only where a grant is that small: in workloads, which scale the weights down, and with tiny models.

- **Wrong guess: the burst is system calls.** Removing a quarter of all writes left most of it. The kernel is 9% of the process and the interpreter 51 to 58%.
- **Wrong guess: the burst is reservations.** Demands rise only from 590 to 790 a second. Between publications, a demand with reservations replaces a heartbeat that was due anyway.

### What stands in the way of 700 µs

`cProfile` of 12 s of the burst and 12 s between bursts, before huge pages, scaled to 1,350 µs. Time inside uvloop is included in proportion, so the parts are rough.

| Part | µs a sample | Why it stays |
|---|---|---|
| Four messages from the worker and four to it: TLS, frames and system calls | 300 | The protocol: a commit precedes its reveal, and seeds follow their reservation |
| Puts to three stores and ledger commands, 55 a second each | 230 | Longer intervals add directly to the acknowledgement's latency |
| Two demands, with the derivation of seeds | 160 | |
| The commit and the reveal; the signature is 70 to 100 of this | 220 | Every signature is checked |
| Timers, collections and the rest | 160 | |
| The burst: one HTTP response to a grant per worker and step | 150 | Mostly aiohttp's handling of a request. At real sizes, encrypting the grant's megabytes costs far more, so I built no second HTTP path |
| The burst: announcements, the tracker and more demands | 130 | |

Between bursts a sample takes about 600 function calls. The largest entry, a socket write, has 8%, and the signature 6%. Small functions take about three times as long as in a loop:
`disclose_keys` takes 10 µs. Batching by a poll interval gained only 10% (see above). So 700 needs fewer messages per sample, or a frame path that is not interpreted.

### The workloads afterwards

At 9b1f7eb5, two valid runs of the unchanged `cpu-cost.toml` passed, with 1,295 and 1,240 µs a sample in the gateway, 4,637 and 4,504 in all servers, and an acknowledgement p99 of 43 and 41 ms.
One earlier run at a8d11415, under a profiler and on a busier machine, had 1,633, 4,973 and 286 ms.

`exhaustion` (twice) and `abuse` on five cores broke no promise, but were void and missed their token efficiency: the fleet saturated those cores. On ten, `abuse` had an efficiency of 0.949 and met
every criterion but the acknowledgement p99, with 150 ms against 50. It was void too, with a scheduling delay of 63 ms. The three opt-in tests of test_gateway_overload.py passed at 3e9e20f4.
