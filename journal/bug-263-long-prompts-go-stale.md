# With long prompts, a default `int8` worker delivered nothing

**Found by** an independent model tester of the engine.

**How it showed.** With prompts of 2,000 tokens, 288 leases aged out and none was trained on, while the batch stayed at 32.

**Cause.** The batch followed only the times of decoding steps, and never fell below 8.

**Fix.** The rule that a batch stops growing once its rows take eight times the fixed time now also counts the prompts' rows, with their measured time and the mean length of the completions. That limit can be 1.

`huggingface` follows the same rule, with the time of a whole decoding step as the fixed time. One of its steps starts no further prompt after 1,024 tokens: a step over all 12 could outlast every lease, and then reported nothing.

With prompts of 2,000 tokens and completions of 16, one `huggingface` core had time for 72 samples. It now delivered 54 and lost only its first 12, against 12 and 54 before. With completions of 200 it delivered 34 of 48 and lost 29, since decoding then dominates. One run each, on a busy machine.

**Cost.** At most an eighth of the throughput.

**Still open.** The first batch is taken before any measurement, and can still age out, once per start of an engine. A slow start was considered and not built: short prompts give no estimate, so the batch would have to grow with finished samples, which would leave every machine mostly idle for its first few long samples. `tests/unit/policies/int8/test_first_batch.py` has the expected failure.

**Tests.** `test_long_prompts_lower_the_batch` in tests/unit/policies/int8/test_policy.py and in tests/unit/policies/test_huggingface.py; `test_step_starts_only_some_of_many_prompts`.
