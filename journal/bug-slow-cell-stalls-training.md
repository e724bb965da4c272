# A slow link to one cell held back every step

**Found by** an independent model tester of request histories.

**How it showed.** With two cells, the learner's link to cell 1's stores was slowed. Training made 1 or 2 steps in 45 s, against 36 on 0.5.0, and status blamed the learner.

**Cause.** The fix of [bug 62](bug-062-slow-links-repeat-transfers.md) let a read go on for as long as bytes arrived. That is right only if no other cell can fill the step sooner.

**Fix.** An overdue read is given up if another cell has [enough](bug-small-cell-displaces-slow-cell.md) ready samples, and was last read over four times as fast or not at all. The fastest cell
with samples is never given up, so a learner whose own link is slow still trains. The script then made 34 steps, and status named the cell.

**Cost.** On a slow link of its own, a learner may discard one read before it has measured every cell.

**Tests.** tests/integration/learner/test_slow_reads.py, and tests/reproductions/cells/slow_cell_stalls_training.py.
