# TRL could not resume with a `torch.compile`d model

**Found by** an independent model tester of the fix of [214](bug-214-trl-restart-resets-weights.md), which caused it.

**Cause.** The checkpoint was loaded with the wrapper's class, which has no `from_pretrained`.

**Fix.** It uses the model inside. The head for another temperature is now also added to the same module as TRL's own.

**Cost.** None.

**Tests.** `test_restart_with_a_compiled_model` in tests/unit/integrations/test_trl_restarts.py.
