# Bug 99: loosened tests and gaps in the checker

An independent model tester found these in the commit history. Checks had been relaxed after failures, or were missing.

| Gap | Fix | Test |
|---|---|---|
| P5a ignored partitions | A fault records the links that it cuts | `tests/unit/checker/test_predicates.py` |
| That fix resolved `peers` again after the cut, so a new leader changed the recorded links | They are resolved once | `tests/unit/checker/test_recorded_partitions.py` |
| A later ban justified `excluded` | A record that causes or shows the ban must not follow the read | `tests/unit/checker/test_predicates.py` |
| The simulated all-reduce had a timeout, which hid a hung rank | The timeout is removed | `python -m tests.simulation --cells` |
| P2d exempted other cells near any ledger fault | The exemption is deleted with [bug 89](bug-089-cut-off-cell-acknowledges-stale-samples.md) | `tests/integration/promises/test_cells.py` |
| The move test repeated a cancelled move and ignored the exit code | Its earlier form is restored, which passes since [bug 95](bug-095-slow-step-cancels-move.md) | `tests/integration/cluster/test_account_moves.py` |
| The races had three rounds instead of five | They have five | `python -m tests.integration.promises.cell_races` |
| `tests/history_check` accepted any exit code of a verifier with injected errors | It accepts only 1 | |

`exhaustion` keeps batches of 4,200 and 512 releases per connection. The earlier 2,800 and 4,096 were tried once each on 11 to 14 cores of a busy machine:

| Run | Goodput per hour | Token efficiency |
|---|---|---|
| 0.6.0 with the attack | 923,949 | 0.712 |
| 0.5.0 with the attack | 921,524 | 0.706 |
| 0.6.0 with no adversary | 913,055 | 0.685 |

So the attack costs no goodput at that size. The workload's efficiency criterion of 0.87 is missed in all three, because the learner's limit leaves 26% to 29% of the fleet's capacity idle.
