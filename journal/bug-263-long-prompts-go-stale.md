# With long prompts, a default `int8` worker delivered nothing

**Found by** an independent model tester of the engine.

**How it showed.** With prompts of 2,000 tokens, 288 leases aged out and none was trained on, while the batch stayed at 32.

**Cause.** The batch followed only the times of decoding steps, and never fell below 8.

**Fix.** The rule that a batch stops growing once its rows take eight times the fixed time now also counts the prompts' rows, with their measured time and the mean length of the completions. That limit can be 1.

**Cost.** At most an eighth of the throughput. The first batch is taken before any measurement, and can still age out. `huggingface` keeps its fixed batch of 12.

**Tests.** `test_long_prompts_lower_the_batch` in tests/unit/policies/int8/test_policy.py.

**Still open** for `huggingface`, whose decoder measures no times. The test of the same name in tests/unit/policies/test_huggingface.py is expected to fail.
