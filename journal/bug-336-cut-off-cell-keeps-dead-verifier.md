# A cut-off cell never reassigned a dead verifier's checks

**Found by** an independent model tester with a history check of its own.

**How it showed.** Cell 1 could not reach cell 0, and one of its three verifier hosts was killed. Its audits were still pending after 30 s, and status showed it online.

**Cause.** Ledger time pauses during such a partition, so that workers lose no lease. Verifiers still work then, but their timeouts used the same time.

**Fix.** Each tick of a paused leader that has a quorum carries the time that has passed. Verifiers' leases, queues and votes use the sum of both, `check_time_ms`.

**Cost.** One field each in `Tick` and the snapshot.

**Tests.** `test_dead_verifier_loses_its_checks_while_ledger_time_is_paused` in tests/unit/exchange/test_check_leases.py, and `test_verifier_times_out_while_ledger_time_is_paused` in tests/integration/replica/test_root_barrier.py.
