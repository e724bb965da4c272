# Padding rows scaled TRL's `bnpo` loss and entropy bonus

**Found by** an independent model tester of the trainer's connectors.

**How it showed.** The same 16 samples gave half the gradient in 32 passes that they gave in 16.

**Cause.** These terms and the router's loss are means within a pass, and every pass had the same weight, also one of padding alone.

**Fix.** Such a term is weighted by the pass's share of the samples, which is TRL's weight when there is no padding. Padding rows no longer go through the model.

**Cost.** None. The logged `loss` still has the bonus with the policy term's factor; the gradient has its own.

**Tests.** `test_padding_rows_scale_no_term_of_the_loss` in tests/unit/integrations/test_trl.py.
