# A prompt token beyond the vocabulary made workers back off

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** With one such problem of 20, a worker delivered half as many samples or fewer, and was told to run `rollex doctor`.

**Cause.** `check_request` passed the prompt, so the engine's failure counted as the machine's.

**Fix.** `TextPolicy.encode_request` refuses it.

**Tests.** `test_a_prompt_token_that_the_model_lacks_is_refused`.
