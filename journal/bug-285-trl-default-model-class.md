# TRL's default model could not start a run of Qwen3.5

**Found by** an independent model tester of the trainer's connectors.

**Cause.** TRL loads the class in `config.json`, with the vision encoder. The policy uses `AutoModelForCausalLM`.

**Fix.** TRL loads a named model and the KL reference with that class too. With the other class as the reference, `sync_ref_model` failed.

**Cost.** None.

**Tests.** The `qwen3_5` cases of tests/unit/integrations/test_trl_restarts.py.
