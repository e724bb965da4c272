# Near temperature 0, a tolerant audit passed any tokens

**Found by** an independent model tester of the engines.

**How it showed.** With `temperature = 1e-6` and `top_p = 0.95`, 72 pasted answers passed re-execution.

**Cause.** The slack is the margin over the temperature, so `exp(-slack)` underflowed to 0. No token was then certain to be in the nucleus, and that case had the margin 0.

**Fix.** Masses are compared as logarithms. That alone left a hole: when the two best logits are within the margin of each other, still no token is certain to be in the nucleus. One of the tokens that may be the most probable always is, so the reported token is now compared with the worst of those.

**Cost.** None measurable: one more pass over the tokens that precede a candidate.

**Test.** `test_a_pasted_token_is_a_mismatch_at_a_low_temperature`, which also checks honest samples under drift.
