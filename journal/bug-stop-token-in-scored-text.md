# A stop token that is not marked special gave 0 to correct answers

**Found by** an independent model tester of the clients, on a running cluster with a constructed model.

**How it showed.** Only generation_config.json named `<|im_end|>` as a stop token, and tokenizer.json had it with `special: false`. The scorer got
`#### 7<|im_end|>`, and 23 of 23 correct answers scored 0.

**Cause.** Decoding dropped only special tokens.

**Fix.** `decode_continuation` drops a final stop token, unless it delimits reasoning.

**Cost.** A worker of 0.5.0 still scores the token. So where it changes the text, the score is not reproducible, and no overclaim is a ban.

**Tests.** `test_a_stop_token_is_not_scored` in tests/unit/policies/test_huggingface_texts.py, and tests/reproductions/rewards/stop_token_in_scored_text.py.
