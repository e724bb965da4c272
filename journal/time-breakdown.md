# Where the time goes in `home-7b`

The main job at full size: 3,000 home machines, a 7.6 GB model, a step of 30 s, and 1 Gbit/s at the operator.

```
rollex bench run benchmarks/workloads/home-7b.toml --report report.json
```

The figures are the report's `lost_tokens`, `phases` and `time_shares`, [defined here](../docs/reference/workloads.md#where-the-time-goes). All roles and the simulated fleet shared 8 cores of one Intel Xeon virtual machine,
beside other jobs on its other cores. Generation and links are modelled; the servers and the workers' protocol code are real. [time-breakdown-registry.md](time-breakdown-registry.md) has 40,000 workers.

## First table

One valid run with the workload's seed, on the system of `a8d11415`. It met every criterion.

### The time and its limit

The learner steps every 30 s whatever arrives, so the job's time is the fleet's time per trained token, which is the inverse of the token efficiency.

| | Token efficiency | Time for the window's trained tokens | Over the limit |
|---|---|---|---|
| Machines that never stop | 1 | 280 s | |
| **The limit** | **0.957** | **293 s** | |
| **Measured** | **0.935** | **300 s** | **1.024 times** |

The limit is what `python -m benchmarks.delivery_ceiling benchmarks/workloads/home-7b.toml` prints. It takes the same machines, pools every offered uplink with the operator's egress, ignores routers and round trips,
and gives each byte to the machine where it yields the most tokens. It charges only prompts, the 0.5 s switch of versions, samples that a departure abandons, and downloads.

| Share of the fleet's capacity | Measured | In the limit |
|---|---|---|
| **Arrivals that wait for their first weights** | **0.028** | about 0.017 |
| Switching versions | 0.016 | 0.017 |
| Prompts | 0.007 | 0.008 |
| Waiting for a lease | 0.004 | 0 |
| Waiting for seeds or for a switch | 0.004 | 0 |
| Stale weights | 0.003 | about 0 |
| Abandoned, and all else | 0.003 | 0.001 |

### Phases

In seconds. A version's phases count from its publication, over all machines and the window's ten versions. The causes are those of the slowest tenth.

| Phase | Count | Half | 90% | 99% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| The learner's publication | 10 | 0.04 | 0.05 | | 0.06 | The weights are scaled down; [real ones](../docs/reference/performance.md#weights) take 2 to 3 s |
| Announcement | 29,618 | 2.3 | 4.1 | 4.5 | 4.6 | Waiting: a gateway process tells one worker every 3 ms |
| Weights at the machine | 28,979 | 19.2 | 29.6 | 299 | 479 or never | 83% waited for senders that served others first; 17% have a router that allows no punching. None had a slow link. All beyond 29 s are laptops |
| First use | 28,971 | 21.7 | 32.0 | 329 | 479 or never | The same |
| **Cold join** | 118 | | | | | **One finished, in 302 s.** The others had waited 353 s at the median when the run ended |

| One sample's phase | Typical | 90% | 99% | Last | Why the last were last |
|---|---|---|---|---|---|
| Generation | 16.4 | 30.3 | 51.4 | 128 | 88% more work, 12% a slower machine |
| Commit and upload | 0.058 | 0.13 | 0.23 | 0.65 | 96% a slow link |
| Reveal to acknowledgement | 0.028 | 0.045 | 0.47 | 1.02 | Waiting for the servers. The disk, which other jobs shared, took 101 GB of writes in this run |
| Verification | 0.17 | 0.65 | 1.9 | 4.7 | 96% more work: an audit |
| Verdict to seal, with the claim and the read | 12.7 | 28.3 | 51.2 | 104 | All waited for the rest of their group |
| The seal call (628) | 0.013 | 0.020 | 0.15 | 0.38 | Waiting for the ledger |
| Seal to the next version | 15.1 | 27.6 | 30.0 | 30.1 | Waiting for the step's end |

There were 99,942 samples, and no fault.

### Computing, sending, disk and waiting

The phases of different versions and samples overlap all the time, so these shares are of the whole window, not of the time up to a phase's 90%.

| Volunteers | Share |
|---|---|
| Slots computing: generation; switches; prompts | 93.0%; 1.6%; 0.9% |
| Slots waiting: for first weights; for fresh weights; for a lease; for seeds or a switch | 2.8%; 0.9%; 0.4%; 0.4% |
| Sending: the offered uplinks; the operator's egress | 77%; 98% |
| Receiving: the downlinks | 1% |
| Disk | Not modelled |

| Busiest process of | Computing | Kernel: sockets and files | Disk | Waiting for a core | Waiting for messages |
|---|---|---|---|---|---|
| Gateway | 30% | 4% | 0% | 17% | 50% |
| Verifier | 22% | 1% | 0% | 9% | 68% |
| Raft replica | 16% | 3% | 8% | 15% | 68% |
| Applier | 11% | 1% | 0% | 8% | 80% |
| Blob store | 8% | 4% | 10% | 7% | 86% |
| Learner | 4% | 0% | 0% | 1% | 97% |

Threads overlap, so a row can exceed 100%. The modelled learner trained for 50% of the window, waited for batches for 50%, and published for 0.2%.

### What it shows

No server is near its limit, and the slots compute 95% of the time. The largest loss is a wait, so coordination has to change.

**Cold joins do not finish.** Arrivals downloaded 96 GB, or 12 snapshots, and one of them completed. Nine arrivals were servers, and they account for 0.016 of the 0.028; most of these got under 0.5 GB.
The bytes were spread over all who waited, and the operator's reserved rate went to the two laptops that came first. This loss grows with time: a fifth of the fleet is replaced each hour.

## After concentrating the peers on a few joins

One valid run with the same seed, at the change that `ccd1aa9b` records, so before fast uploaders got a higher value. It met every criterion. [scarce-bandwidth.md](scarce-bandwidth.md#standby-receivers) has the changes and the options.

| | First table | Now |
|---|---|---|
| Token efficiency; the limit is 0.957 | 0.935 | 0.937 |
| Time over the limit | 1.024 | 1.021 |
| Mean token lag | 1.34 | 1.35 |
| Lost to arrivals that wait for their first weights; to stale weights | 0.028; 0.003 | 0.026; 0.004 |
| **Joins that finished, of 118; of the nine servers** | **1; 1** | **6; 6** |
| Their time | 302 s | 143 to 446 s |
| Announcement: half; 90%; last | 2.3; 4.1; 4.6 | 2.3; 4.1; 4.6 |
| Weights at the machine: half; 90%; 99% | 19.2; 29.6; 299 | 20.2; 32.7; 329 |
| The same for machines that can punch; that cannot | 19.8; 29.6; 156 and 19.6; 30.3; 449 | 20.5; 32.2; 37 and 22.7; **269**; 479 |
| First use: half; 90%; 99% | 21.7; 32.0; 329 | 22.7; 35.2; 329 |
| Why the slowest tenth were slow: others served first; their router | 83%; 17% | 67%; 33% |
| Reveal to acknowledgement: typical; 99% | 0.028; 0.47 | 0.028; 0.084, with half the writes to the shared disk |
| Slots computing; waiting | 95.5%; 4.5% | 95.7%; 4.3% |
| Offered uplinks busy; the operator's egress | 77%; 98% | 80%; 97% |

The other phases and the servers' shares are as before. The difference in efficiency is within the noise of single runs. The gain lies after the window: at the run's end, five more servers generate, which is about 1.5% of the capacity.
The price is that the shortage now falls mostly on slow laptops that cannot punch: over a tenth of all machines behind such routers become stale.

Two earlier states had the same seed. Three joins per process, with ranks that grew with the backlog, gave 0.934 and five joins. A plan with 85% of the offered rates gave 0.931 and five joins, in a void run (65 ms).

At `e73ca64d`, on a saturated machine, seed 1 gave 0.943 with six joins and a limit of 0.961, and seed 2 with the faults of `beacon-faults` gave 0.930. Both runs were void (141 and 122 ms).
With those faults and seed 1, the old mesh gave 0.940 in a valid run. No run broke a promise.

## What stands in the way

**The bytes do not exist.** Deltas need 9.6 Gbit/s, and the arrivals, one every 6 s with 61 Gbit each, need 10 more. The operator and the volunteers offer 12.9.

| Supply | Gbit/s | Busy |
|---|---|---|
| The operator | 1.0 | 97%, measured |
| Uplinks that can punch or have an open port | 9.8 | 90 to 93%, in `benchmarks/mesh_simulation.py` with the same fleet |
| Uplinks that can do neither, and so reach only the 5% of machines with an open port | 1.6 | 45%, in the same simulation |

The limit ignores routers, so it counts the last row in full, and that row is half of its spare supply. A faster join now takes bytes from laptops: with eight times a join's value instead of twice, the simulated servers joined in 110 to 250 s, and the fresh share was 0.966 to 0.969, against 0.967.
So at this churn the fleet keeps its arriving servers, but hardly any arriving desktop or laptop, and its efficiency falls with the length of the run. No run longer than 780 s was made.
More volunteers who share, a relay, or arrivals that return with a base would change that; no order of service can.

The next losses are 0.004 each for leases, and for seeds and switches. The switch itself (0.016) and prompts (0.007) are inputs of the workload.
