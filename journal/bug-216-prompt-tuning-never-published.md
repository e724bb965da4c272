# With prefix or prompt tuning, every version was the base model

**Found by** an independent model tester of the trainer's connectors.

**Cause.** Without a module that can merge, the export took the first `PreTrainedModel` inside.

**Fix.** Both policies' exports refuse a `PeftModel` that cannot merge, and a model whose trainable parameters are all outside the exported part. That happens before the run is created.

**Rejected.** Refusing any trainable parameter outside would break a trainer with a value head.

**Cost.** None.

**Tests.** The last two of tests/unit/integrations/test_trl_restarts.py.
