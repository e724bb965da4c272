# A scorer that was too high was believed after a restart

**Found by** an independent model tester of the verifiers. It was a regression of [accepting a sole verifier's score](bug-score-above-claim-is-trained-on.md).

**How it showed.** With `payload_limit_mb = 0`, a sole verifier that gave 1 to every answer exited once. Then 2,218 of 5,689 trained rewards were wrong.

**Cause.** Its controls were deleted during the restart, a search without a result counted as a pass, and the ledger did not know of the exit.

**Fix.** The verifier reports the score before it exits. Until [that verifier](bug-peer-pass-clears-lenient-record.md) passes a sample with a lower one, the ledger queues an underclaim with that score or more again.

**Cost.** Until the repair, that verifier stays up and logs a warning for each repeat. Those samples expire, so the trainer gets only the samples whose claims it confirms.

**Rejected.** Exiting for lack of controls would let one underclaim end a repaired verifier again and again.

**Tests.** `test_verifier_that_was_too_high_is_not_believed_once_its_controls_are_deleted` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/high_scorer_runs_out_of_controls.py.
