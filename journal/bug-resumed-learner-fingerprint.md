# A restarted trainer was not checked against the run's fingerprint

**Found by** an independent model tester of clients and connectors.

**How it showed.** A model's chat template changed during a run, and the example trainer restarted. It went on training on other prompt IDs than the workers used.

**Cause.** The learner computed the policy's fingerprint only when it created the run.

**Fix.** Every rank compares it in `open_session`. Rank 0 does so before it fences the running learner.

**Cost.** Every rank loads the policy plug-in and computes its fingerprint at each start.

**Test.** tests/integration/learner/test_fingerprint.py.
