# What the fixes since 0.7.0 cost on one machine

Unless a section says otherwise, a comparison is three alternating pairs, 0.7.0 (`6159395c`) first, on an otherwise idle 32-core AMD EPYC virtual machine. Each checkout was built with `make .venv/runtime-installed`.
There was no warm-up run, and the tables list every run in order.

## Intake

```
rollex bench saturate --duration-s 20 --warmup-s 10 --json
```

| Commit | Consumed samples/s | Acknowledgement p99, ms | Errors | Servers' CPU per sample, µs | Of that, verifiers | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|
| `6159395c` | 13,593 | 1,044 | 0 | 870 | 129 | 0.4 |
| `e0ff4905` | 13,847 | 449 | 0 | 794 | 141 | 2 |
| `6159395c` | 12,362 | 1,402 | 0 | 923 | 143 | 29 |
| `e0ff4905` | 12,460 | 670 | 0 | 993 | 177 | 73 |
| `6159395c` | 12,404 | 960 | 0 | 952 | 145 | 18 |
| `e0ff4905` | 12,395 | 572 | 0 | 960 | 167 | 58 |

The rate is unchanged, with medians of 12,404 and 12,460, and the p99 is about half. Verifiers take 9 to 24% more CPU time per sample in each pair.

## `abuse` and `exhaustion`

Both ran at once, at full length and with their own seeds:

```
taskset -c 0-15 rollex bench run benchmarks/workloads/abuse.toml --report out-abuse.json --directory out-abuse &
taskset -c 16-31 rollex bench run benchmarks/workloads/exhaustion.toml --report out-exhaustion.json --directory out-exhaustion &
wait
```

All twelve runs were valid and met every criterion. None broke a promise or banned an honest worker.

The report has no count of throttled workers. The one below is of the honest machines (`is_honest` in `control/*.shard`) with `throttled` time in `slot_seconds` (`history/*.truth`).
That is any wait in the window with the reason `throttled`, which a lease limit or a suspicion gives too, and not only a throttle after losses.

| Workload | Commit | Token efficiency | Step rate | Forged share | Honest machines throttled; for over 1 slot-second | Their slot-seconds | `idle_suspended` | Mean token lag | Acknowledgement p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| `abuse`, 1,018 honest machines | `6159395c` | 0.9660 | 0.997 | 0.00043 | 2; 1 | 19 | 0.0078 | 1.56 | 40 |
| | `c72d1fe1` | 0.9626 | 0.997 | 0.00060 | 0; 0 | 0 | 0.0108 | 1.61 | 39 |
| | `6159395c` | 0.9672 | 0.997 | 0.00048 | 0; 0 | 0 | 0.0075 | 1.55 | 36 |
| | `c72d1fe1` | 0.9641 | 0.997 | 0.00094 | 3; 1 | 3 | 0.0104 | 1.61 | 38 |
| | `6159395c` | 0.9650 | 0.997 | 0.00066 | 0; 0 | 0 | 0.0082 | 1.57 | 46 |
| | `c72d1fe1` | 0.9606 | 0.997 | 0.00045 | 2; 0 | 1 | 0.0115 | 1.63 | 38 |
| `exhaustion`, 992 honest machines | `6159395c` | 0.9641 | 0.988 | 0 | 3; 3 | 7 | 0.0082 | 1.79 | 50 |
| | `c72d1fe1` | 0.9571 | 0.996 | 0 | 5; 3 | 551 | 0.0133 | 1.79 | 44 |
| | `6159395c` | 0.9637 | 0.983 | 0 | 2; 2 | 12 | 0.0082 | 1.71 | 39 |
| | `c72d1fe1` | 0.9555 | 0.992 | 0 | 11; 5 | 612 | 0.0128 | 1.78 | 44 |
| | `6159395c` | 0.9651 | 0.986 | 0 | 2; 1 | 2 | 0.0089 | 1.72 | 56 |
| | `c72d1fe1` | 0.9571 | 0.994 | 0 | 8; 3 | 217 | 0.0126 | 1.77 | 44 |

The goal was to be no worse than 0.7.0, and to throttle no more honest workers. `c72d1fe1` **missed** it:

- Token efficiency is lower by 0.004 in `abuse` and 0.008 in `exhaustion`, and the ranges do not overlap. The largest part is `idle_suspended`, with 0.003 and 0.004.
- `exhaustion` throttles 5 to 11 honest machines, against 2 or 3. That costs 0.0006 to 0.0016 of the honest capacity, against at most 0.00002.
- The mean token lag of `abuse` is 0.06 higher.

The step rate of `exhaustion` is 0.008 higher. The forged shares of `abuse` overlap, and its throttles are too few to compare.

### The first search found no cause

`62fee461` extends fewer reservations at a time, so it was compared with its parent in the same way, with `--set duration_s=62 --set measure_until_s=60`. It does not change `idle_suspended`.
All twelve runs were valid, with no broken promise or honest ban. All failed their criteria, which assume 60 s after the window.

| `idle_suspended` | `b728988d` | `62fee461` |
|---|---|---|
| `abuse` | 0.0125, 0.0134, 0.0124 | 0.0135, 0.0129, 0.0121 |
| `exhaustion` | 0.0140, 0.0143, 0.0135 | 0.0128, 0.0136, 0.0134 |

One run of a third of `exhaustion` at `0d4f1d99`, on three busy cores, was **void** for a scheduling delay of 107 ms. It had a token efficiency of 0.902 and a step rate of 0.971, with no broken promise or honest ban.

```
rollex bench run benchmarks/workloads/exhaustion.toml --set fleet.worker_count=330 --set fleet.account_count=180 \
  --set environment.verifier_slots=33 --set environment.weight_egress_mbit_s=1320 \
  --set learner.min_batch_samples=264 --set learner.max_batch_samples=1386
```

Three of its 328 honest machines waited as `throttled`, for 1, 3 and 10 slot-seconds. The last two share an account with an adversary, and lost at most two leases.
So the account's capacity (`compute_account_capacity`) is one candidate for the throttles. [The limit of one lease after age-outs](bug-299-gaps-in-defences.md) is another.

Three trials of the commands, with 40 to 150 machines for 32 to 80 s on two or three busy cores, were too short for the criteria and missed them. They are no measurements.

### The cause of `idle_suspended`

A slot counts as suspended while it has a sample and its engine does not decode that sample. The sample waits for seeds, or for the others to reach a switch of versions, or the fleet process is between two calls.
`python -m benchmarks.reservations` showed no difference from 0.7.0 (0.31% against 0.33% with two slots, 0.53% on both with 16). So I guessed that replies or downloads had become slower. That was wrong.

Half of `exhaustion` ran for 102 s, four variants at once on 8 cores each. A probe in the fleet timed the demands. All twelve runs were valid, and too short for their criteria.

| Source | `idle_suspended` of the two-slot class | Of the 16-slot class | Demand to seeds, p50 in ms | Version delivery, p50 in s | Mean token lag |
|---|---|---|---|---|---|
| `6159395c` | 0.0022, 0.0023, 0.0023 | 0.0081, 0.0075, 0.0071 | 66 to 73 | 2.1 to 2.2 | 2.00, 1.91, 1.91 |
| `a39effcb` | 0.0095, 0.0095, 0.0113 | 0.0092, 0.0085, 0.0091 | 66 to 70 | 2.2 | 2.09, 2.09, 2.08 |
| That with 0.7.0's `worker/reservations.py` | 0.0027, 0.0028 | 0.0077, 0.0073 | 67, 71 | 2.1, 2.2 | 2.04, 2.06 |
| With 0.7.0's swarm downloader and source | 0.0129 | 0.0080 | 70 | 2.3 | 2.11 |
| With 0.7.0's simulated learner | 0.0104 | 0.0096 | 65 | 2.0 | 2.13 |
| With 0.7.0's channel and gateway policy | 0.0099 | 0.0072 | 67 | 2.2 | 2.13 |
| With 1,000 times the budget for segments | 0.0083 | 0.0087 | 66 | 2.2 | 2.09 |

A trace of the two-slot machines then showed [bug 530](bug-530-lease-idles-until-switch.md), which `1cc4372c` fixes.
That trace and three trials, with 80 or 160 machines on two or three busy cores, were **void** for scheduling delays of 73 to 128 ms. Two of them gave 0.036 for `6159395c` and 0.035 for `a39effcb`, so a busy machine hides the difference.

### After that fix

These are full runs as above, but with one run of 0.7.0, which came second. A probe in the ledger wrote each worker's losses and the reason for each limit. All were valid and met every criterion, with no broken promise or honest ban.

| Workload | Commit | Token efficiency | Step rate | Forged share | Honest machines that waited as `throttled`; for over 1 slot-second | Their slot-seconds | Honest machines with a throttle level | `idle_suspended` | Mean token lag |
|---|---|---|---|---|---|---|---|---|---|
| `abuse` | `1cc4372c` | 0.9657 | 0.996 | 0.00035 | 4; 2 | 4 | 5 | 0.0082 | 1.58 |
| | `6159395c` | 0.9669 | 0.996 | 0.00105 | 0; 0 | 0 | 4 | 0.0076 | 1.56 |
| | `1cc4372c` | 0.9635 | 0.995 | 0.00087 | 2; 0 | 1 | 5 | 0.0086 | 1.61 |
| | `1cc4372c` | 0.9650 | 0.996 | 0.00031 | 3; 1 | 2 | 5 | 0.0081 | 1.61 |
| `exhaustion` | `1cc4372c` | 0.9614 | 0.993 | 0 | 7; 6 | 524 | 3 | 0.0090 | 1.77 |
| | `6159395c` | 0.9661 | 0.986 | 0 | 0; 0 | 0 | 3 | 0.0083 | 1.73 |
| | `1cc4372c` | 0.9630 | 0.991 | 0 | 8; 5 | 150 | 5 | 0.0097 | 1.79 |
| | `1cc4372c` | 0.9605 | 0.994 | 0 | 4; 4 | 586 | 3 | 0.0088 | 1.82 |

The goal is **still missed**, by about half as much. Against the mean of all four runs of 0.7.0, `abuse` loses 0.0016 and `exhaustion` 0.0031, instead of 0.004 and 0.008. The ranges of `abuse` now overlap.

- **The limit of one lease is a necessary price** of [bug 299's fix](bug-299-gaps-in-defences.md). About as many honest machines get a throttle level as on 0.7.0: slow ones with one or two slots, after three or more lost leases, mostly age-outs.
  A limit of three never made them wait, which is why it hardly bound a withholder. With one they cannot prefetch, and lose at most 3 slot-seconds each. These are all the waits in `abuse`.
- **Nearly all of the waiting in `exhaustion` is two 16-slot machines that a hoarder's restriction reaches.** That is [bug 531](bug-531-hoarders-restrict-honest-workers.md), which is open. It costs up to 0.0016.
- **Not traced:** 0.0006 to 0.0009 of `idle_suspended`, 0.0014 of `idle_probation_queue` in `exhaustion`, about 0.001 of `stale_before_ack`, and 0.05 of mean token lag.

## `home-7b`, `home`, `collusion` and one more pair of `exhaustion`

The commits ran **side by side**, not in turn, since six runs of `home-7b` take 82 minutes. Each `home-7b` had 10 cores, and the two swapped cores in the second pair. `home` and then `exhaustion` ran on the other 12. `collusion` had 16 each.

| Workload | `6159395c`: token efficiency; step rate; mean token lag | `04d0b971` |
|---|---|---|
| `home-7b` | 0.9377; 0.998; 1.36, **void** for a scheduling delay of 88 ms | **void** at 68 ms, no figures |
| | 0.9403; 0.998; 1.36 | **failed**, no figures |
| | 0.9327; 0.998; 1.36 | **failed**, no figures |
| `home` | 0.9576; 0.998; 1.38, **void** at 53 ms | **failed**, no figures |
| `collusion` | 0.9407; 0.981; 1.76 | 0.9426; 0.989; 1.78 |
| `exhaustion` | 0.9602; 0.981; 1.75 | 0.9604; 0.992; 1.77 |

The runs with figures met every criterion, with no broken promise or honest ban. `collusion` and `exhaustion` lose under 0.01.

**`home-7b` and `home` failed on `04d0b971`.** In all four runs a headline metric had no value. My summary script stopped at it, and the reports were not kept.
That is [bug 532](bug-532-home-fleet-falls-behind.md).

In this `exhaustion` pair 0.7.0 also restricted the 16-slot machine in a hoarder's account, for 395 slot-seconds against 386. Five honest machines waited for 411 in all, against six for 672.
Both restricted all newcomers, from version 3 and from version 4.

### `home-7b` before and after the fix of bug 532

Three runs shared the machine at a time, on 10 cores each (`home` on 12). All were valid, with no broken promise or honest ban.

| Workload | Commit | Token efficiency | Step rate | Mean token lag | Peers' share of weight bytes | Criteria |
|---|---|---|---|---|---|---|
| `home-7b` | `6159395c` | 0.9408, 0.9409 | 0.998 | 1.37, 1.35 | 0.908 | met |
| | `3aa00112`, beside those | 0, 0, 0 | 0.048 | none | 0.002 at most | **missed**: training stopped after five steps |
| `home` | `3aa00112`, beside the first | 0 | 0.067 | none | 0.0001 | **missed** in the same way |
| `home-7b` | `9172e3b5`, with the fix | 0.9363, 0.9417, 0.9368 | 0.998 | 1.34 to 1.35 | 0.908 | met |

The mean is 0.938, and so is that of 0.7.0's four valid runs, which range from 0.933 to 0.941. So `home-7b` loses under 0.01. The largest process has 407 to 416 MB, against 377 to 386.
The three runs with the fix ran together, on a later machine of the same type, and **did not alternate** with 0.7.0's. This comparison has no full run of `home` with the fix.
