# A rank with an outdated rollex.toml dropped sealed samples from a replay

**Found by** an independent model tester of cells.

**How it showed.** Two ranks sealed a step from two cells. At the restart, rank 1 had a file that listed only cell 0. It replayed only that
cell's parts, filled up with new samples, and the version lacked samples that `export` listed as consumed.

**Cause.** Only rank 0's cell count was checked, and a replay did not compare what it read with the batch's size. Other values of an
outdated file had a similar effect: each rank divided a step by its own `min_batch_samples`, so the shares could overlap or leave a gap.

**Fix.** `JoinSession` carries the rank's cell count, and is refused if that is below rank 0's. Entries of 0.5.0 lack the field, and are not
compared. A replay that reads too few samples raises. The other ranks take the run's settings from the ledger after they have joined.

**Cost.** The other ranks load their problems after rank 0 has opened the session, not at the same time.

**Tests.** The three tests of outdated ranks in tests/integration/learner/test_own_batching.py, from
`test_rank_with_other_batch_settings_divides_a_step_as_rank_0_does` on.
