# A verifier whose policy raised drained the fleet's trust

**Found by** an independent model tester of verification.

**How it showed.** A lone host exited once, and after its restart abstained on 1,525 audits in 60 s. The audit rate went from 7% to 69%.

**Cause.** It told its own errors from a payload's by repeating payloads that it had passed, and a new process has none. Errors in loading weights bypassed that test.

**Fix.** An error counts only if the host has shown that it can do such a check.

- Before its first audit, it [generates a sample and audits it](known-results.md). After an error with no passed payload, it does so at full length. If either fails, it exits and charges no check with the exit.
- It exits if it cannot load a version that the ledger keeps.
- An error of a scorer that has scored nothing, and that also fails on a fixed text, is provisional and no abstention.

**Rejected.** Generating the failed sample's own task: one problem on which the policy raises would then end every verifier for ever.

**Cost.** 16 generated tokens at each start. A host that fails on only some samples still abstains on them.

**Tests.** tests/integration/verifier/test_known_results.py.
