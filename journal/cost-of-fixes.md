# What the fixes since 0.7.0 cost on one machine

Each comparison is three alternating pairs, 0.7.0 (`6159395c`) first, on an otherwise idle 32-core AMD EPYC virtual machine. Each checkout was built with `make .venv/runtime-installed`.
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

The goal was to be no worse than 0.7.0, and to throttle no more honest workers. It is **missed**:

- Token efficiency is lower by 0.004 in `abuse` and 0.008 in `exhaustion`, and the ranges do not overlap. The largest part is `idle_suspended`, with 0.003 and 0.004.
- `exhaustion` throttles 5 to 11 honest machines, against 2 or 3. That costs 0.0006 to 0.0016 of the honest capacity, against at most 0.00002.
- The mean token lag of `abuse` is 0.06 higher.

The step rate of `exhaustion` is 0.008 higher. The forged shares of `abuse` overlap, and its throttles are too few to compare.

### The cause is not known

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
So the account's capacity (`compute_account_capacity`) is one candidate for the throttles. [The limit of one lease after age-outs](bug-299-gaps-in-defences.md) is another. Neither was tested.

Three trials of the commands, with 40 to 150 machines for 32 to 80 s on two or three busy cores, were too short for the criteria and missed them. They are no measurements.
