# A cancelled `claim_samples` kept its samples claimed

**Found by** an independent model tester of the learner's client.

**How it showed.** A trainer started a claim, blocked its event loop, and cancelled the claim. After four such calls the claimed samples
filled the task limit, and no step followed.

**Cause.** The client has a thread of its own. The call had already returned there, with the samples removed from the buffer, and the
cancellation dropped the result on its way to the trainer's loop.

**Fix.** `run_on_own_loop` hands a result that its caller did not receive back to the client. A claim's samples return to the front of
the buffer, and are read again. A dropped batch counts as [undelivered](bug-004-own-batching-skips-sealed-batches.md).

**Test.** `test_claim_that_is_cancelled_after_it_has_returned_goes_to_the_next_claim` in tests/integration/learner/test_own_batching.py.
