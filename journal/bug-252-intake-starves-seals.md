# Past capacity, acknowledgements starved seals (partly open)

**Found by** an independent model tester of the limits.

**How it showed.** At twice the applier's capacity, the learner got a fifth of what was acknowledged, and intake oscillated.

**Cause.** The log is FIFO, so each client's share is its window. Each gateway process had 2,048 reveals in flight, and so has a rank's one seal.

**Fix.** A process's window of reveals follows the leader's apply delay, and the [intake budget](intake-budget.md) drains the backlog that then waits in the gateways. The learner now gets all that is acknowledged.

**Tests.** `test_reveals_leave_a_slow_ledger_time_for_seals` and `test_cell_keeps_the_rate_of_its_slowest_stage`.

**Cost.** While the apply delay exceeds 0.2 s, reveals wait for other commands.

**Open.** At `313829dd`, beside a full test run, the reproduction showed the bug again: the learner got 0.50 of the acknowledged samples, against the 0.6 that it requires. That was the only run at this commit.
Within 35 s acknowledgements fell from 1,900 to 62 a second, their median reached 21 s, and gateways disconnected workers as overloaded. The appliers' backlog fell meanwhile, so the window of reveals may shrink too far,
or the rule for slow gateways may take the cell's queue for its own. Neither is checked, and no test shows it yet.
