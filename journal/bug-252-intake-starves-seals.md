# Past capacity, acknowledgements starved seals

**Found by** an independent model tester of the limits.

**How it showed.** At twice the applier's capacity, the learner got a fifth of what was acknowledged, and intake oscillated.

**Cause.** The log is FIFO, so each client's share is its window. Each gateway process had 2,048 reveals in flight, and so has a rank's one seal.

**Fix.** A process's window of reveals follows the leader's apply delay, and the [intake budget](intake-budget.md) drains the backlog that then waits in the gateways.

## When the ledger suddenly loses most of its CPU time

That fix failed on a busy machine. With the appliers on a tenth of a core, acknowledgements fell to 10 to 62 a second, the apply delay stayed at 9 s, and gateways disconnected half of the workers.
Probes in the appliers and gateways showed four causes:

| Cause | Fix |
|---|---|
| A process sent no report once a ledger call had taken 2 s, and a report counted for 5 s. So the budget never started, and leases went on | Every renewal joins the next operation. A report counts for two apply delays longer |
| The window followed a delay that was two or three round trips old, and at most halved in each. Six windows took over 30 s to fall from 1,024 to 300 | While the ledger reports a queue, a command's own latency beyond 1 s counts as the delay, with the full gain |
| Each process compared its present latency with the cell's of several seconds before, so all were "slower than the others" | It compares its report with that report's result. At an apply delay over 0.15 s it sends nobody away |
| Four checksum rounds a second took 13 to 17 ms each, which was half of what such an applier had | The rounds follow a replicated clock that slows with the apply delay, from 50 ms on and by up to 16 times |

I had guessed that the window shrank too far. It shrank too slowly.

| The reproduction, on six cores of a machine with a load of 15 to 110 | Acknowledged a second | Trained on for each acknowledged | Disconnections |
|---|---|---|---|
| Before; the last run with the probes | 530, 128, 353 | 0.50, 1.20, 0.00 | 967, 619, 1,059 |
| After | 543, 774, 508, 526, 558 | 1.52, 1.27, 1.58, 1.46, 1.72 | 0 |

The 16,000 leases that were out still arrive, so their acknowledgements take up to 25 s.

**Tests.** `test_reveals_leave_a_slow_ledger_time_for_seals`, `test_cell_keeps_the_rate_of_its_slowest_stage`, `test_ledger_that_suddenly_loses_most_of_its_capacity_soon_has_a_short_queue` and `test_delayed_applier_computes_fewer_checksums`.

**Cost.** While the apply delay exceeds 0.2 s, reveals wait for other commands. At that delay a pass of the checksums over all records takes four times as long; the counters are still compared every 256 entries.
