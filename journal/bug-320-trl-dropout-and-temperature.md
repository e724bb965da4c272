# TRL's importance weights included dropout, and its loss ignored a sample's temperature

**Found by** an independent model tester who tried other testers' leads, and by a reading of the documents.

**Cause.** The weights came from the training pass. TRL's fused head has one constant temperature.

**Fix.** If the training pass drew random numbers, a second pass in evaluation mode gives the weights. Rows are scored in groups of one temperature, each with its own head; that includes the KL reference.

**Rejected.** `disable_dropout=True` as the default would drop a `lora_dropout` in silence, and misses `attention_dropout`, which is no module.

**Cost.** One more forward pass, only with dropout.

**Tests.** `test_importance_weights_are_computed_without_dropout` and `test_loss_uses_each_samples_temperature` in tests/unit/integrations/test_trl.py.
