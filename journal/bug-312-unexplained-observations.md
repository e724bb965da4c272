# Six observations were unexplained

Listed by a model reader of the journal. Each was tried once more, on two to five cores of a busy machine, at 481d5eb4 or up to an hour's commits later. None of these runs broke a promise.

| Observation | What ran | Result |
|---|---|---|
| An eight-cell run had [errors of an unrecorded kind](bug-091-errors-of-unknown-kind.md) for 1% of its samples | `bench saturate --cells 8 --identity-count 200` on five cores | **Not reproduced.** 323,800 samples were consumed in 180 s, and none expired or was rejected. But only 802 of 1,600 workers were online then, for an unknown reason, so the benchmark ended before its window. The original rate needs a cluster |
| Steps [shrank for 140 s](bug-097-shrinking-steps-and-overloaded-gateway.md) | `soak.toml --random-faults --seed 6` for 30 minutes on two cores, at times beside other tests | **Reproduced with a shortage of CPU time**; see below |
| One race of bans, moves and restarts [did not finish in 300 s](bug-095-slow-step-cancels-move.md) | `cell_races`, seeds 1 and 2, on the two cores of that soak | **Reproduced with a shortage of CPU time.** Both reached the scenario's 300 s while a version still came every 4 to 6 s. A round starts seven machines in series and waits for a sample of each, at about four samples a second in all. Seed 1 without the soak passed in 106 s |
| Two trials of the [large-state paths](large-state-paths.md) missed their wait for ten versions | Seeds 7103 and 7104 with most of those thresholds, without the sleeping appliers | **Reproduced; the harness's settings are the cause.** 3,000 samples in seals of 16 are about 190 seals. Each took 27 ms, after the trainer's screen had slept for 25 ms, so a step took 10 to 12 s and the wait allows 9. With two cells a seal took 100 ms. Seed 7103 without the sleep had steps of 5 to 7 s, and passed with its final reads |
| Three score forgers in a [cut-off cell](bug-cut-off-cell-lacks-weights.md) were not banned within 25 s | 0.6.0's `queued_searches_delay_ban.py`, three times | **Not reproduced.** All nine had their second vote within 0.6 s, and were listed once the link returned |
| A new cluster had [no quorum for 90 s](bug-slow-disks-elect-no-leader.md) | The starts of all these runs and of [bug 310's](bug-310-loosened-checks.md), about 20 | **Not reproduced.** On two overloaded cores, a leader transferred its leadership up to three times while its applier started, which took 9 s |
| Acknowledgements [stalled for 1 to 6 s](gateway-recovery.md) | The history check without faults for 166 s, beside a loop of fsyncs | **Not reproduced.** Of 18,110 acknowledgements, one took 0.9 s and the others under 0.5 s. No fsync took over 0.08 s. `beacon-faults` did not run |
| Two [checkpoint steps](deferred-checkpoints.md) took 42 s instead of 32 | `benchmarks.deferred_checkpoints` on tmpfs, four steps on two shared cores | **Similar with a shortage of CPU time.** One step took 39.4 s and three 35 s, with 5.8 s and 3.5 to 4.2 s of waiting for a core |
| A run that lowered `max_tokens` [banned its workers](tool-replay.md) | The profile `episodes` with 34 changes of `max_tokens`, 10 of them to 20 | **Not reproduced.** 3,686 episodes of the shipped worker were trained on, and no honest worker was banned |

**The shrinking steps.** The fleet's process waited for a core 65% of the time, and the median step fell from about 320 samples to between 26 and 47 for minutes, also between faults. The workers still got 170 to 450 leases a step, so the task limit was not the cause.
A version reached the median machine after 4.4 s, two steps of a window of four. So samples came late: 65% of those trained on had the maximum lag.
This shows a mechanism, not that the run of 0.1.0 had it.

On a machine with a load average above 100, one later history had two command timeouts of 60 s and a recovery of 91 s. That was not tried again.
