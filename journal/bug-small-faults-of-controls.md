# Four small faults of controls and late verdicts

**Found by** independent model testers, as leads from reading the code. Each was reproduced in process only, by its test.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A control ran on weights that were not pinned | After another control's version failed to load, the released weights still counted as current | Forget them at the release | `test_control_pins_its_weights_after_another_controls_were_missing` |
| A pass below a faulty scorer's score ended the need for controls | A lower `failed_control_score` replaced a higher one | Keep the maximum | `test_only_a_pass_above_every_failed_control_score_ends_the_need_for_controls` |
| After two verifiers had timed out with one rescore, their late mismatch was ignored | They counted as two exits in turn | Count only a verifier that was seen after the last timeout | `test_overclaim_has_its_payload_after_both_holders_time_out_together` |
| With a `mismatch_margin` of 10 or more, a correct verifier could call itself faulty | The forged copy was off by 10 nats | It is off by 10⁹ | `test_correct_policy_keeps_its_doubt_at_any_mismatch_margin` |
