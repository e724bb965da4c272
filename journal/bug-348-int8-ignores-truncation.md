# `int8` accepted and ignored `truncation` and `max_length`

**Found by** an independent model tester of the connectors.

**Cause.** Unknown keys of `chat_template_kwargs` became variables of the template, and the conversations that compare the two tokenizers are short.

**Fix.** The creation of a run refuses each argument of `apply_chat_template` that changes the tokenization. An existing run goes on, since its options are fixed, and its trainer and workers get the same tokens.

**Cost.** None.

**Tests.** The last one of tests/unit/policies/int8/test_model_file.py.
