# A write latency of seconds is taken for overload (partly open)

**Found by** an independent model tester of the core, with slow fsyncs. It is a regression of the [intake budget](intake-budget.md).

**How it showed.** With fsyncs of 1.5 s on all stores and 130 samples a second offered, intake fell to about 13 a second and stayed there. 0.7.0 takes all of them, in 3.7 s each.

**Cause.** A gateway process used its 16 write slots for small writes within 0.24 s, and later reveals waited seconds for a slot. That wait is the budget's sign of a backlog.
Fewer leases do not lower such a latency, so the budget fell to its 64 leases, and each further wait lowered its measured capacity.

**Fix.** Beyond a latency of 1 s, writes are spaced so that slots stay free. In the model, a latency of 2.5 s now keeps 130 samples a second, against 11 before.
And only a backlog of 2 s without a break lowers the measured capacity, or renews the trial of a high latency.

**Open.** A jump of the latency still makes reveals wait once, and if that starts the budget, the rate still falls. On real processes, in one run each, fsyncs of 1.5 s kept the full rate, and those of 2.5 s left 27 a second for two minutes. With the spacing alone, one run of two at 1.5 s had 20 a second.
In the model, of 100 offered, a latency that alternates between 1.8 and 2.8 s leaves 50, and one of 4 s leaves 8 for as long as it lasts.

| Tried | Result |
|---|---|
| Spacing from a latency of 0 on | Overloaded stores had a p99 of 2.3 s, against the test's 2 |
| Congestion of the stores must outlast their latency, up to 6 s (baaacbdf, reverted) | The alternating latency keeps its full rate. But a real overload starts the budget later, and two of its tests fail |

**Fix left to try.** Take the budget's first capacity from before the jump, unless the latency then goes on rising.

**Tests.** `test_long_write_latency_does_not_cut_the_leases` and `test_varying_write_latency_does_not_cut_the_leases`. The second case of each is an expected failure.

**Cost.** While writes take over 1 s, a reveal waits up to 0.4 s longer.
