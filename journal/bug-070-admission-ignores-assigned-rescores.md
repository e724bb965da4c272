# A cell admitted work that its verifiers could not rescore

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** With a slow scorer, groups opened while rescores had waited for 100 s. With its verifier paused, a cell kept leasing, and the samples expired.

**Cause.** Admission saw only queued checks, and a verifier takes up to 2,048 rescores for each slot. Tasks that an expiry reopened were leased without admission.

**Fix.** Admission also stops while most online workers, or over 128, wait for a rescore that was assigned over a step ago. One worker's slow
programs thus stop nobody else. A cell that is behind and has lost all its verifiers leases no reopened task.

**Tests.** `test_backlog_of_assigned_rescores_stops_admission` and `test_cell_without_verifiers_does_not_lease_expired_tasks_again` in
tests/unit/exchange/test_faulty_verifiers.py.
