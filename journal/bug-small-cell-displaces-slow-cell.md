# One worker in a fast cell made the learner discard every read of a slow cell

**Found by** an independent model tester of the core. 0.5.0 stalls in the same setting, through [bug 62](bug-062-slow-links-repeat-transfers.md).

**How it showed.** Cell 1 had eight workers and a slow link to the learner, and cell 0 one worker. Training made 1 step in 120 s, against 15 without that worker.

**Cause.** The fix for [a slow cell](bug-slow-cell-stalls-training.md) gave up an overdue read if a faster cell had any ready sample.

**Fix.** The faster cells must also supply more samples per second than all reads of the slow cell can deliver. Their supply is what is ready or was read
since the read began, at its highest rate so far. The script then made 17 steps.

**Rejected.** Requiring as many ready samples as the read has. A cell's admission limit can keep it below that for as long as the step waits.

**Cost.** Beside a cell of moderate supply, a step waits longer than 4 s before it gives up a read.

**Tests.** tests/unit/learner/test_cell_rates.py, and tests/reproductions/cells/small_cell_displaces_slow_cell.py.
