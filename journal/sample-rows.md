# Samples in rows, with compiled kernels

**Problem.** With 40,000 workers the applier takes about 105 µs a sample in a replay of `registry`'s log, against a target of 30.
Its profile is flat, and [the estimate](bundles-in-the-ledger.md#what-was-not-built) was that only compiled code over columns could come near the target.

**Prototype.** Per-sample state was kept in NumPy rows, and the frequent commands ran in Numba kernels that were compiled ahead of time.

| Figure | Objects, as released | Rows and kernels |
|---|---|---|
| Replay of `registry`, µs a sample | About 105 | 38 to 43 |
| `rollex bench saturate`, samples/s | 15,100 to 17,000 | 22,400 to 23,400 |
| `registry` on one 32-core machine with its fleet, step rate | 0.73 | 0.57, in one **void** run on another machine |
| Enrolment, reconnection, session timeout and expiry, relative time | 1 | 2 to 2.8 |
| First start without cached kernels | | Interpreted for 20 s |
| Source | | 4,100 more lines, and Numba on every ledger node |

**Decision.** It is not in 0.7.0. It missed the target too, its only run of the real workload showed no gain, and the paths that it slowed are those of a gateway's loss at peak load.
It had not passed the whole test suite, the upgrade check, a history check with several cells or an independent review.

**Its code is lost.** It was on a branch that was never merged, and the only copy of that branch was discarded. No commit of this repository has it, so these figures cannot be reproduced.
A rejected design should be committed to main and reverted.

**What it showed.** Compiled rows are worth about 2.5 times in the applier but only 1.4 times in saturated intake.
The two designs never ran `registry` on the same machine, so their difference there is unknown.
