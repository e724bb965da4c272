# A policy that subclassed a built-in one got honest workers banned

**Found by** an independent model tester of earlier testers' leads.

**How it showed.** A plug-in for 0.6.0 rebuilt each request without `position_seeds`. Three sound hosts banned both workers at version 0.

**Cause.** Its decoder still got the seeds through the inherited `limit_sequence`, and its audits did not. Nothing compared the two.

**Fix.** A verifier [generates a sample as a worker does, and audits it](known-results.md). It exits with a message that names `position_seeds` if they differ.

**Cost.** Such a plug-in is refused at the first audit, and its run does not train until it copies requests with `replace`.

**Tests.** `test_policy_that_audits_without_the_position_seeds_fails_its_test` in tests/integration/verifier/test_known_results.py.
