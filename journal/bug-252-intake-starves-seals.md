# Past capacity, acknowledgements starved seals

**Found by** an independent model tester of the limits.

**How it showed.** At twice the applier's capacity, the learner got a fifth of what was acknowledged, and intake oscillated.

**Cause.** The log is FIFO, so each client's share is its window. Each gateway process had 2,048 reveals in flight, and so has a rank's one seal.

**Fix.** A process's window of reveals follows the leader's apply delay, and the [intake budget](intake-budget.md) drains the backlog that then waits in the gateways. The learner now gets all that is acknowledged.

**Tests.** `test_reveals_leave_a_slow_ledger_time_for_seals` and `test_cell_keeps_the_rate_of_its_slowest_stage`.

**Cost.** While the apply delay exceeds 0.2 s, reveals wait for other commands.
