# `int8` accepted a model and computed another RoPE

**Found by** an independent model tester of the engine.

**How it showed.** With `original_max_position_embeddings` beside `rope_scaling`, long samples differed from the trainer by 0.125 nats per token, and the export measured 0.007.

**Cause.** The engine reads only the keys inside the table, and the fidelity check's sequences are too short to show low frequencies.

**Fix.** The first export compares the engine's frequencies and scale with those of the trainer's configuration, and refuses a difference. That also covers `partial_rotary_factor` and arguments of `from_pretrained`. The error says where the keys belong.

**Rejected.** Parsing the key would change the fingerprint of an existing run, whose learner could then not restart. Such a run now gets the error as a warning.

**Cost.** Such a model needs an edited `config.json`.

**Tests.** `test_model_with_another_rope_is_refused` in tests/unit/policies/int8/test_export.py.
