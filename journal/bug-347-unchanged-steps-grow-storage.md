# If most steps changed no weight, no step delta was deleted

**Found by** an independent model tester of suspected wrong answers.

**How it showed.** With 60% unchanged steps, the manifest grew to 2,003 files and 9.8 snapshots' bytes.

**Cause.** Files are kept for a number of versions that follows from the median step delta, which was then nearly empty.

**Fix.** The mean, which is also the rate that a link needs to follow the run. That alone still peaked at 8.1 snapshots, so the routes from deleted bases now get only what the other files leave of the documented 7.

**Cost.** After a few very large deltas, files are replaced somewhat sooner. With large deltas, a returning machine more often needs a snapshot.

**Tests.** `test_storage_stays_within_the_bound_if_most_steps_change_nothing` in tests/unit/learner/test_bases.py.
