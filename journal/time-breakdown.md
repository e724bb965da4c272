# Where the time goes in `home-7b`

The main job at full size: 3,000 home machines, a 7.6 GB model, a step of 30 s, and 1 Gbit/s at the operator.

```
rollex bench run benchmarks/workloads/home-7b.toml --report report.json
```

The figures are the report's `lost_tokens`, `phases` and `time_shares`, [defined here](../docs/reference/workloads.md#where-the-time-goes). All roles and the simulated fleet shared 8 cores of one AMD EPYC virtual machine,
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
