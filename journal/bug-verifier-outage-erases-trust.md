# An outage of all verifiers erased the trust of honest workers

**Found by** an independent model tester of histories, with two cells.

**How it showed.** While a cell has no verifier, the learner goes on with its backlog or with other cells. Each worker with a pending audit lost its credit.

**Cause.** Those audits expired as if they had been inconclusive.

**Fix.** Audits [stay](bug-034-late-verdict-without-evidence.md) while every verifier is offline or stalled, and for 10 minutes afterwards. They run late
instead of being forgiven, so a forger gains nothing from the outage.

At first an outage began only when a verifier timed out, which `run new` forgot. An independent model tester of trust delayed one cell's verifiers for 14 versions
of a new run, and all 8 of its workers lost their credit. A cell now has an outage whenever no verifier is online, also before the first one.

**Cost.** The move of an account with such an audit waits for a verifier.

**Tests.** `test_outage_of_all_verifiers_keeps_the_audit_and_the_trust` and `test_audit_waits_for_the_first_verifier_of_a_run` in
tests/unit/exchange/test_audit_retention.py, and tests/reproductions/verifiers/run_new_without_verifier_erases_trust.py.
