# A trainer that claimed ahead could not resume across a version without a checkpoint

**Found by** an independent model tester of [the fix for a trainer's own batching](bug-004-own-batching-skips-sealed-batches.md).

**How it showed.** A deterministic trainer kept one claim open ahead. At each restart: "step 1 is published, and takes no new samples".

**Cause.** The claim that followed a replayed step's last batch reserved new samples, and was the first to be sealed in the next replayed step.

**Fix.** While the step has sealed batches to deliver, the seal of such a claim returns an empty batch, and its samples go to later claims.

**Rejected.** Empty claims during a replay: a trainer that needs more samples than the step had would loop without an error. Returning a sealed batch for that
claim: the trainer may have computed on the claim's own samples.

**Test.** `test_claim_that_is_taken_ahead_does_not_end_a_replay` in tests/integration/learner/test_own_batching.py.
