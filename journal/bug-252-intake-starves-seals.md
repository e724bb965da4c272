# Past capacity, acknowledgements starve seals

**Open.** Found by an independent model tester of the limits.

**How it showed.** At twice the applier's capacity, the learner got a fifth of what was acknowledged, and intake oscillated.

**Cause.** The log is FIFO, so each client's share is its window. Each gateway process has 2,048 reveals in flight, and so has a rank's one seal.

**Fix to try.** One intake budget for each cell that follows the apply delay, spent on leases and on the reveals in flight.

**Expected failures.** `test_reveals_leave_a_slow_ledger_time_for_seals`.
