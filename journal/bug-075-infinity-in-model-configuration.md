# Bug 75: a model whose configuration holds infinity did not load

**Found by** an independent model tester of the learner's client and connectors.

**How it showed.** A saved Falcon-H1, Bamba, Nemotron-H or Granite hybrid model failed with `Field 'time_step_limit' with value [0.0, {}]`.

**Cause.** `transformers` writes infinity as `{"__float__": "Infinity"}`, and the reader drops every key that starts with an underscore.

**Fix.** An object with only that key becomes a float. The fingerprint covers the files' text, so it is unchanged. It has no cost.

**Test.** `test_a_configuration_that_holds_infinity_loads` in `tests/unit/policies/test_huggingface_architectures.py`.
