# A restarted engine skipped the self-test

**Found by** an independent model tester of the shipped worker, on 0.5.0.

**How it showed.** A model's author changed its chat template on the Hub during a run. Later a worker's engine process was
killed once. Its replacement loaded the new template, and the honest worker was banned for `generation_mismatch` within seconds.

**Cause.** The worker compared its fingerprint with the run's once, in its first engine. Every other child process (further
engines, scorers, and each replacement after a crash, a timeout or a cancelled call) loaded the policy again and was never
tested. A verifier's children had the same gap: it repeated the test after a failed audit, but not after a failed rescore.

**Fix.** Every child computes the fingerprint when it starts. The first one's is stored in the runner's `Setup`, and that is the
one which the self-test compares with the run's. A child with another fingerprint exits before it serves a request, and the runner
raises `self_test_failed`, so the worker is turned away and not banned. The child makes the comparison as well as the parent,
because the parent discards the reply of a start that was cancelled.

**Cost.** One fingerprint for each start of a child. A worker whose installation changes under it exits at its next engine restart.

**Test.** `tests/integration/execution/test_restarted_children.py`.
