# Workloads on the source of 0.8.0

[Bug 532](bug-532-home-fleet-falls-behind.md) stopped `home` for most of this release's development, because nobody ran it. So after its fix, these workloads ran at `2a5dbec0`, once each unless listed twice, on a shared 32-core machine.
None broke a promise or banned an honest worker.

| Workload | Cores | Fleet's scheduling delay, p99 | Token efficiency | Mean token lag | Step rate | Criteria |
|---|---|---|---|---|---|---|
| `network-faults` | 14 | valid | 0.928 | 1.70 | 0.991 | met |
| The same at `6159395c`, beside it | 14 | valid | 0.932 | 1.69 | 0.990 | met |
| `home` | 8 | **void**, 240 ms | 0.944 | 1.45 | 0.998 | met |
| `home-7b` | 14 | **void**, 81 ms | 0.930 | 1.37 | 0.998 | efficiency missed |
| `home-7b` | 8, shared | **void**, 1,348 ms | 0.674 | 1.35 | 0.998 | three missed |
| `network-faults` | 3 | **void**, 829 ms | 0.175 | 3.80 | 0.720 | two missed |
| `disk-faults` | 4 | **void**, 537 ms | 0.445 | 3.13 | 0.878 | two missed |
| `learner-faults` | 3 | **void**, 905 ms | 0.472 | 3.21 | 0.645 | one missed |
| `fleet-events` | 3 | **void**, 722 ms | 0.188 | 3.38 | 0.903 | one missed |
| `training-events` | 3 | **void**, 496 ms | 0.395 | 3.09 | 0.896 | met |
| `slow-learner` | 4 | **void**, 178 ms | 0.449 | 3.01 | 0.913 | met |

Three or four cores were a wrong guess for 1,000 machines: as `network-faults` shows, those figures measure the shortage of CPU time. Only that workload was repeated with enough cores.
`beacon`, `beacon-faults`, `home-15gb`, `influx`, `capacity-loss` and `reasoning` have not run on this source.
