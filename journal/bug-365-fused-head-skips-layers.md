# TRL's loss had wrong log-probabilities if the model's head has several layers

**Found by** an independent model tester of the fix of [236](bug-236-trl-padding-shifts-positions.md).

**How it showed.** With ModernBERT-decoder and the weights that sampled, the mean importance weight was 0.78.

**Cause.** TRL's fused head multiplies the backbone's output by the output embedding, and skips what lies between.

**Fix.** Before its first pass, the trainer compares that head with the model's logits on eight tokens. If they differ, it scores with the logits.

**Cost.** Such a model holds the logits of a whole pass in memory.

**Tests.** `test_loss_has_every_layer_of_the_head` in tests/unit/integrations/test_trl.py.
