# With a disk limit, an outage of verifiers erased honest workers' trust

**Found by** an independent model tester of the core.

**How it showed.** After a cell's verifiers had been down for 20 versions, all 8 of its workers were audited like newcomers.

**Cause.** The cell kept their audits, but the root deleted the weights to stay within `disk_limit_mb`. The resulting errors forfeited all credit.

**Fix.** The verdict says that the weights are missing, and such an audit costs only the credit at stake, as after an outage of the cell. After a mismatch or a doubt, it still forfeits all.
No worker lost its trust in the same case. The exception was later [restricted to outages](bug-forger-outlasts-audit-weights.md).

**Tests.** `test_audit_whose_weights_are_deleted_costs_only_the_credit_at_stake` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/outage_at_disk_limit_erases_trust.py.
