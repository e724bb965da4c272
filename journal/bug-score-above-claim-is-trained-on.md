# A scorer that was too high twice in a row decided the reward

**Found by** an independent model tester of trust.

**How it showed.** One of two verifiers gave 1 to every answer for 20 s, and 398 of 3,324 trained rewards were wrong.

**Cause.** A repeated score above the claim was accepted, as if the worker had claimed too little.

**Fix.** Under a deterministic scorer it is a doubt, so another verifier scores the sample. The first also scores controls with lower rewards, and exits if they all rise.
The same case had no wrong reward and no rejected sample, with one verifier or two.

**Failed attempt.** At first, a sample that every verifier doubted in this way was rejected. An independent model tester of the verifiers then withheld a worker's wrong answers without being
throttled, by claiming -1 for them, and lost honest samples whose scoring had timed out on the worker. The doubt of a second verifier, or of the only one, now counts as a pass with its score.
The same tester made a step take 18 s where no honest sample had a claim, because the search for controls read up to 4,096 payloads in a slot. This one now reads 32.

**Cost.** An underclaim is scored four times.

**Left.** A sole verifier whose controls pass is believed. A scorer that accepts only a forger's answers agrees with their claims, and refutes its peer's mismatch. The ledger gets the same reports when the peer is too strict on
an honest sample. Rejecting every disputed sample would let one verifier reject honest ones, and still pass the forgeries that the lenient one scores first.

**Tests.** `test_underclaim_gets_the_verifiers_score`, `test_score_above_the_claim_is_left_to_another_verifier` and `test_only_verifier_whose_scores_are_too_high_exits_without_a_verdict` in
tests/integration/verifier/test_confirmation.py, `test_underclaim_reads_few_payloads_if_no_sample_has_a_claim` in tests/unit/verifier/test_controls.py, and tests/reproductions/verifiers/high_score_becomes_reward.py.
