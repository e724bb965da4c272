# A step exceeded `max_batch_samples` after the rank count changed and changed back

**Found by** an independent model tester of the learner's client.

**How it showed.** Within one step, two ranks, then one, then two again gave 20 samples with a maximum of 16.

**Cause.** `assign_batches` divided the batches of launches with another rank count evenly, whatever each rank had sealed itself.

**Fix.** Those batches now fill the ranks up to even shares. Only the batches up to the last of them count: otherwise a later seal would change
the division, and a replay would not reproduce the published weights. The division is as before unless the count has changed back.

**Test.** `test_step_keeps_its_size_when_the_rank_count_changes_back` in tests/integration/learner/test_replayed_calls.py.
