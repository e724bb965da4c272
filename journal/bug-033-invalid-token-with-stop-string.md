# Bug 33: with a stop string, an impossible token brought no ban

**Found by** an independent model tester who reproduced the known issues.

**How it showed.** With any stop string set, a sample with token 1,000,000 in a vocabulary of 256 was rejected as doubtful, and its worker stayed.

**Cause.** The fingerprint does not cover decoding, so a wrong ending must not ban. That exemption covered every impossibility. So did the
one for samples that contain a stop token of the model's configuration.

**Fix.** Length, vocabulary and log-probabilities are checked first, and always give a mismatch. It has no cost.

**Test.** `test_a_token_outside_the_vocabulary_is_a_forgery_whatever_ends_a_sample` in `tests/unit/policies/test_huggingface_architectures.py`.
