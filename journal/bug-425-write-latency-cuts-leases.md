# A write latency of seconds was taken for overload (a remainder is open)

**Found by** an independent model tester of the core, with slow fsyncs. It is a regression of the [intake budget](intake-budget.md).

**How it showed.** With fsyncs of 1.5 s on all stores and 130 samples a second offered, intake fell to about 13 a second and stayed there. 0.7.0 takes all of them, in 3.7 s each.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A gateway process used its 16 write slots for small writes within 0.24 s. Later reveals waited seconds for a slot, which is the budget's sign of a backlog | Beyond a latency of 1 s, writes are spaced so that slots stay free. While small writes take over 2 s, so are batches of 24 |
| One write of 800 bytes that took over 4 s lowered the write limit to 32 KiB, where it stayed. The slots then carried less than was offered, so the backlog was real | A small write that found a free slot measures the stores' latency, and lowers nothing. The others may take 2.5 times as long, up to 7 s (gateway/write_limit.py) |
| A jump of the latency still makes reveals wait once, which started the budget, with a capacity that was measured during the stall | A budget whose first backlog ends within 1.5 times the latency is cancelled, at most once in two minutes. Only a backlog that outlasts the latency measures the capacity again |
| A budget took a high latency for a queue for 120 s, and each wait of 2 s renewed that | A latency that three lease durations of reductions have not lowered is no queue |

| Samples a second, of 130 offered | 0.7.0 | With the spacing alone | Now |
|---|---|---|---|
| Real processes, one run each: store fsyncs of 2.5 s, from 30 s on | 102 to 117 | 49 to 103; 27 in an earlier run | 135 on average |
| The same with slow logs too, over 90 s | 17 | | 17 |
| Model: a latency of 4 s, payloads of 2 KB | | 35 | 130 |
| Model: fsyncs of 2.5 s, payloads of 16 KB, two gateways | | 13 | 130, after 20 s at 80 |
| Model: a latency that alternates between 1.8 and 2.8 s | | 65 | 128 |

| Tried | Result |
|---|---|
| Spacing from a latency of 0 on | Overloaded stores had a p99 of 2.3 s, against the test's 2 |
| Congestion of the stores must outlast their latency, up to 6 s (baaacbdf, reverted) | The alternating latency keeps its full rate. But a real overload starts the budget later, and two of its tests fail |
| The budget's first capacity is the peak from before the jump | With a slow log, the lowest rate rose from 13 to 21. Cancelling the budget gives 26, and trusts no old rate |
| Every write of at most 32 KiB measures the latency | A real queue then raises the write limit, and overloaded stores had a p99 of 2.04 s |

**Open.** In the model, with a latency of 2.5 s in the log too, the rate is about 33 a second of a possible 55. The budget is cancelled within 10 s, but the demands that it refused stay on the gateway's waiting list, and new ones join them.
Probes probably double too slowly at that round trip. Real processes showed no difference from 0.7.0 there.
Store fsyncs of 4 s make writes take over 7 s, so they still shrink and the rate falls to about a third, as in 0.7.0.

**Tests.** `test_slow_group_commits_keep_the_full_rate`, `test_varying_write_latency_does_not_cut_the_leases` and tests/unit/gateway/test_write_limit.py. The second case of `test_long_write_latency_does_not_cut_the_leases` is an expected failure.

**Cost.** While writes take over 1 s, a reveal waits up to 0.4 s longer. On a stage that has had a fixed latency, a real overload starts the budget up to 8 s later.
In nine real overloads of the model, the rates stayed within 0.03 of the capacity of what they were, and the p99s within 0.3 s.
The eight reproductions of bugs 251 to 257 pass on real processes.
