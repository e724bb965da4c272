# One slow or dead cell slowed or stopped the whole run

**Found by** an independent model tester of cells.

## A trainer that cancels its claims within 2 s never noticed a dead cell

The timeout that suspends a cell ran in the caller, so it was cancelled too. Each link now runs its count in a task of its own, which later callers share. That also lets such a trainer get the count of a cell that is only slow. It costs nothing.

## A cell whose calls took just under the timeout cost three quarters of the throughput

**Cause.** Each batch waited in turn for that cell's count, claims and prepare, however few samples the cell gave. Only a call of over 2 s made a rank leave a cell out, or report it.

**Fix.** `learner/slow_cells.py` keeps a balance in seconds for each cell whose last two calls took 0.25 s longer than the fastest cell's. Its claims and prepares are debited, and each sample is credited with the time in which the other cells supply one.
A cell in debt is left out of claims, and the debt falls by a fifth of a second each second. So a slow cell with most of the supply stays, and a small one costs at most a fifth of the time. No count waits for a slow cell.
A debt of over 2 s is reported to the root, so status names the cell and it gets no new accounts.

| With calls of 1.5 s to a cell with a ninth of the slots | Samples a second, against 50 with a sound link |
|---|---|
| 0.7.0, in the finder's runs | 12.5, 9.9 |
| First attempt (2e684739, reverted): skip the cell for eight round trips, unless it has more samples ready than the others gave | 14.9 |
| The balance, with no free debt | 44.3, 49.1 |
| With 4 s of free debt, as shipped, on a busy host; 9e85a877 beside it | 31.7; 14.4 |

The first attempt passed the unit test. But a capped learner keeps every cell's queue short, so the slow cell often had the most, and every claim of expiring groups still visited it.
The balance's first form measured the others' rate over all time, including the waits. When each claim took equally from both cells, a sample was then worth exactly its cost, and nothing was left out.

**Cost.** A cell that is left out at the end of a step loses that step's expiring samples. The first 4 s of debt are free, so a brief overload loses none.
A slow cell that holds half of a per-step learner's samples still lengthens each step by a quarter of its prepares, and by the publication's wait for it.

**Tests.** tests/unit/learner/test_slow_cell_calls.py.
