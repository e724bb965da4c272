# A `--cancel` that was too late for one cell left a cluster that no release could run

**Found by** an independent model tester of the operator's tools.

**How it showed.** Cell 1 had run the new release, and cell 0 had not. `--cancel` failed for cell 1 and let cell 0 go on, which the new release then refused.

**Cause.** Each cell's barrier was cleared by itself, without the check that precedes a preparation.

**Fix.** Both directions first require a leader of this release in every cell, and otherwise change nothing. 0.7.1 has the fix. The released 0.6.1 does not, so the manual warns of it.

**Cost.** None.

**Test.** `test_cancellation_that_one_cell_cannot_take_leaves_the_others_prepared`.
