# A verifier passed a score that its own repeat had contradicted

**Found by** an independent model tester of the core, through the history check.

**How it showed.** One of two verifiers' scorers returned 0 in a tenth of its calls. In 20 s, 9 of about 2,900 correct samples were trained on with reward 0.

**Cause.** A score below the worker's claim is computed again. If the two differed, the verifier passed the first. 0.5.0 had the same rule.

**Fix.** Two different results of a deterministic scorer are an error, so another attempt decides.

**Cost.** A sample whose score differs on three attempts is rejected.

**Tests.** `test_score_that_its_repeat_contradicts_is_no_reward` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/contradicted_score_is_trained_on.py.
