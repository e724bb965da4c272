# One slow or dead cell slowed or stopped the whole run

**Found by** an independent model tester of cells.

**Fixed: a trainer that cancels its claims within 2 s never noticed a dead cell.** The timeout that suspends a cell ran in the caller, so it was cancelled too. Each link now runs its count in a task of its own, which later callers share. That also lets such a trainer get the count of a cell that is only slow. It costs nothing.

**Open: a cell whose calls take just under the timeout costs three quarters of the throughput.** Each batch waits in turn for that cell's count, claims, read and prepare. A fix must claim concurrently and seal that cell's samples in batches of their own, or weigh its delay against the samples that it supplies. Both change how every step is filled, and need measuring under load. Neither was tried.

**Tests.** `test_caller_that_cancels_each_count_early_still_gets_one`, and the expected failure before it, in tests/unit/learner/test_slow_cell_calls.py.
