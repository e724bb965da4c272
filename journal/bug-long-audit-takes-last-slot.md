# A long audit was copied to every one-slot verifier

**Found by** an independent model tester of trust.

**How it showed.** With two verifiers of one slot each, an audit of 40 s made a step of 3 s take 37 s.

**Cause.** The ledger cannot tell a long audit from [a verifier that hangs](bug-051-stalled-verifier-stops-training.md), so it copied the audit to the other one.

**Fix.** The audits of a verifier's oldest assignment get the cell's last slot only after the stall timeout of two minutes, unless they hold most workers.
[Other groups replace the held ones](bug-long-audit-fills-task-limit.md) meanwhile. The longest steps of two runs were 4 s and 8 s.

**Failed attempt.** Sparing the slot from all of the verifier's audits held several workers when it hung: 5 steps in 45 s instead of 14. Now there are 13.

**Cost.** In such a cell, a hung verifier holds those workers for two minutes instead of 3 s. With a single worker, that stops training for as long.

**Left.** The copy is still made after two minutes, or at once if the assignment holds most workers.

**Tests.** The two `last_slot` tests in tests/unit/exchange/test_faulty_verifiers.py, and tests/reproductions/verifiers/long_audit_fills_all_slots.py.
