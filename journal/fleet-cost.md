# The applier's cost in 0.5.0

**Problem.** `rollex bench saturate` fell from 15,600 samples a second in 0.4.0 to 13,200, and the registry's per-step learner
waited 3 s a step for its seals ([read-ahead.md](read-ahead.md)). In both, the leader's applier used a whole core.

## Method

`benchmarks/state_machine.py` models the clients, so it has no long polls, envelopes or checksums. Here a patched
`serve_jobs` wrote every job of a real run to a file instead. Variants replay that file in lockstep: each has a process, and they
take turns on one core, 2,048 samples at a time. Figures are CPU time on a busy 32-core AMD EPYC virtual machine with Python 3.11.7.
Two copies of one variant differed by 0.6%, and a variant's ratio to its neighbour varies by up to 2% between runs. Only figures of
one run are comparable. Every variant that was kept gave the same hash of all results and feed updates.

| Recording | Load |
|---|---|
| Saturated | The leader of `rollex bench saturate --cores 32`, confined to six cores; 262,000 samples after the first 200,000 |
| 12,000 workers | The leader of `benchmarks.ledger_load` with 12 gateway processes and four per-step ranks |
| 40,000 workers | A follower of the same on six cores. It was overloaded, so its commands are too large, but its state has the real size |

## Where the time went

Each version replays its own saturated recording. "Before" is 9bc68b0, which has the [earlier changes](#earlier-changes-for-a-large-fleet).

| Per sample | 0.4.0 | Before | Cause |
|---|---|---|---|
| Instructions, by `cachegrind` | 174,000 | 216,000 | |
| Bytecodes; Python calls | 2,570; 72 | 3,260; 92 | |
| µs in all, with timers | 58.4 | 72.1 | |
| Reveals | 10.8 | 15.6 | Fair shares, speeds, durations and gradual trust, each a few calls |
| Lease requests | 7.4 | 9.4 | Shares, standby and placement |
| Claims | 1.4 | 3.0 | A `SampleRecord` is built for each sample |
| Seals, ticks and publications | 14.8 | 18.7 | Prepare and consume are separate visits |
| Checksums, credit queries and long polls | 0.7 | 1.4 | |

So there is no single cause: time follows instructions, and the release's features added a quarter to those.
0.4.0 also had huge pages, which save it 8%. They had been [deleted](deleted-tuning.md), and then restored only for heaps of
128 MiB or more. This load's heap is just below that.

## What each change gained

µs per sample of the saturated recording. Each row adds to the one above it.

| Change | Commit | Three runs | Own gain |
|---|---|---|---|
| Before | 9bc68b0 | 54.7, 54.3, 56.4 | |
| Specialized stores to fields | d6d411e | 52.6, 52.4, 55.2 | 3.2% |
| Payloads are released and evicted a list at a time | 52cbe82 | 51.5, 50.8, 53.0 | 3.1% |
| Fewer passes and calls in claims and seals | 77b5350 | 50.6, 49.7, 52.0 | 2.0% |

| Change | Commit | Without | With | Own gain |
|---|---|---|---|---|
| Leases and reveals: a field for a property, `int` indexes, no mixed arithmetic | 3b11603 | 44.1, 55.4, 49.9, 62.4 | 43.5, 53.7, 47.4, 60.1 | 3.3% |
| Huge pages for any applier that uses half a core, with the snapshots' forks | 9761686 | 58.7, 62.3, 67.3 | 54.8, 59.4, 63.6 | 5.6% |
| **All five** | | 65.2, 68.4, 74.1 | 54.8, 59.4, 63.6 | **14%** |

0.4.0 took 48.4, 50.8 and 55.3 µs in the last runs, so **a sample still costs 15% more**. It takes 190,000 instructions and 70 calls.
With 12,000 or 40,000 workers the first four changes together gain 4 to 5%.

**Stores.** `dis` with `adaptive=True` showed that none of a sample's 55 assignments to fields was specialized, because
`msgspec.Struct` has its own `tp_setattro`. An earlier attempt with `gc=False` had left that in place. Assigning `object.__setattr__` and
`object.__delattr__` to the finished class makes a store take 3 ns instead of 17; in the class body it has no effect. It works with
msgspec 0.21 and 0.23, and with Python 3.14.

**Mistake.** I first inlined `get_page_index` in two modules, and the second and third rows were timed so. The simulator shrinks
pages by patching that constant in the modules that have it, and failed at once. The calls are back.

### The whole path

`rollex bench saturate --duration-s 30 --warmup-s 12`, alternating on two otherwise idle 32-core machines. These are all the runs; none had an error.

| Machine | Version | Consumed samples/s | Median |
|---|---|---|---|
| 1 | 0.4.0 | 11,993, 11,199, 16,137, 12,681 | 12,337 |
| 1 | 2c60359 | 10,449, 11,221, 15,376, 12,485 | 11,853, or 0.96 |
| 2 | 0.4.0 | 15,099, 16,433, 16,309, 16,697, 13,185 | 16,309 |
| 2 | 98a7e9b | 13,546, 15,436, 15,942, 14,688, 16,664 | 15,436, or 0.95 |

Before the five changes the ratio was 0.86 to 0.89, in other runs. Both medians are inside 0.4.0's range, but seven of nine pairs
are slower, so **parity is missed**. Whether a run reaches 15,000 depends on the host. Both versions' appliers are now about 93% busy.
The gap is smaller than the replays' 15%, which I have not explained.

## What was not kept

| Design | Result | Why not |
|---|---|---|
| Prefetching: touch a command's samples, workers and dict entries in C loops first, so that cache misses overlap | 60.3 µs against 57.4; every command was slower | I expected a large gain, since `perf` puts about 40% of the time at loads and lookups. The loops cost more than they hide |
| One table for pinned and retained payloads | At most 3.6%, in one run of a prototype that ignores shared digests | It rewrites the rule by which stores delete data, and the order that checksums cover |
| Consuming the whole batch in its seal | 2.7%, in one run | The seal takes 6.0 µs a sample instead of 2.5, and a per-step learner waits for that |
| Inlining the remaining helpers of reveals, leases and verdicts | 3% | It copies the logic of six modules into their callers |
| No index of live IDs; none of a worker's samples | At most 1.3%; 1.8%, in one run | Both are needed |
| One hash for the audit draws of 64 samples, in a cache | The lookup costs 1.7 µs, and the hash 1.5 | No gain |
| A dict instead of `match` for long polls | 0.4% | Within the noise |
| `mallopt`, as in 0.4.0 | 68.1 µs against 66.8 | No gain |
| No fork on the leader | 67.6 µs against 66.8; 2% with huge pages, in one run | 0.4.0 needed a transfer of the follower's snapshot for it |

## Earlier changes, for a large fleet

Their original measurements were lost, so I reverted each alone from 9bc68b0 and replayed the recording with 12,000 workers.

| Change | Commit | µs per sample without it | Own gain |
|---|---|---|---|
| None reverted | | 169.7, 174.7, 162.5 | |
| Equal long polls are tested once per job | 1cc24b1 | 188.8, 196.1, 181.4 | 10% |
| Speeds and lengths are ranked by bisection | 93832e0 | 178.0, 178.6, 166.0 | 3% |
| A seal's bookkeeping per batch | 5b8cd60 | 169.8, 172.8, 166.9 | Within the noise |
| Leases are scanned a page at a time | a3250a2 | 170.2, 178.1, 160.8 | Within the noise |

| Change | Commit | Own gain |
|---|---|---|
| Huge pages for a large heap | 6c2db1b | 8% with 40,000 workers and no fork: 97.8, 94.1, 91.4 µs against 106.0, 101.2, 99.3. A live run had shown about 16%, but its record is lost |
| A leader with a large state forks at most every 30 s | a27a488 | Not separated |
| Fewer writes from many gateway processes | 713822a | Not separated from the [stores' limit on commits](stage-rooflines.md#the-store). Together they save a sixth of the stores' CPU time and a tenth of the gateways', for 8 ms of latency |

## The per-step learner at the registry's load

```
python -m benchmarks.ledger_load benchmarks/workloads/registry.toml learner.rank_count=4 learner.claim_mode=per_step \
  environment.ledger_disk_mb=22000 'faults=[]' 'adversaries=[]' measure_from_s=90 measure_until_s=195 duration_s=200
```

Three alternating pairs on an otherwise idle 32-core machine, at about 4,600 samples a second. a76ec49 precedes every change
above, and also gradual trust. Means are over steps 1 to 4. In a76ec49's first run the CPUs waited 716 s for their host, and only three steps ended.

| | a76ec49 | 2c60359 |
|---|---|---|
| The applier's µs per sample | 209, 196, 193 | 160, 161, 156 |
| Its cores: mean; p95 of seconds | 0.90 to 0.95; 1.0 | 0.72 to 0.75; 0.96 to 0.99 |
| A rank's seconds inside seals, per step | 2.3, 1.8, 1.4 | 0.9, 1.2, 2.3 |
| Its seconds between seals: claims, reads and the benchmark's own work, not separated | 1.6, 1.1, 1.0 | 1.1, 1.1, 1.3 |
| Step rate | 0.86, 0.91, 0.92 | 0.93, 0.92, 0.89 |

The applier costs 18% less, but **no gain in the step rate is shown, and 0.93 is missed.** The applier still has saturated seconds, presumably
at the end of each step, when seals queue behind the consumption of earlier ones. Mean seals grew from 24 to 45 ms in step 1 to 43 to 208 ms in
steps 3 and 4, so a longer run would probably be worse, and so would the registry's faults. I did not find why they grow.
Next I would defer consumption in ticks until a step's seals have ended.

The same load on six cores was void: its first step took over two minutes.
