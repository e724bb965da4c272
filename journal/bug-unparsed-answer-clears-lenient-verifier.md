# One unparsed answer restored trust in a scorer that was too high

**Found by** an independent model tester of the clients, while testing [the previous fix](bug-peer-pass-clears-lenient-record.md).

**How it showed.** With `payload_limit_mb = 0`, a sole verifier gave 1 to every parsed answer, exited and restarted. With 1% of wrong answers unparsed, two of four runs trained on 1,758 and 1,623 wrong rewards.

**Cause.** A scorer returns 0 for a completion without an answer before it compares anything. That pass counted as a repair, and as a control that had not risen.

**Fix.** Only a result with the status `scored` counts as either. In four runs of the same case, the verifier exited and no reward was wrong.

**Cost.** One control that rises now ends a verifier if the others are unparsed.

**Left.** Four unparsed controls [missed the fault](bug-unparsed-controls-miss-lenient-verifier.md). A scorer that accepts only some wrong answers passes a low score, and is believed.

**Tests.** `test_pass_without_a_comparison_shows_no_repair` in tests/unit/exchange/test_faulty_verifiers.py, `test_only_a_scored_control_excuses_a_control_that_rises` in
tests/unit/verifier/test_controls.py, and tests/reproductions/verifiers/unparsed_answer_clears_high_scorer.py.
