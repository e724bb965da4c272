# A cell whose verifiers could not reach cell 0 was shown as healthy

**Found by** an independent model tester of the core.

**How it showed.** The cell acknowledged nothing, while status said "ok" and `rollex health` exited with 0. Its workers were throttled, and that status text blamed returned leases.

**Cause.** Status only counted verifiers. These still polled their own cell, but could not read weights.

**Fix.** Status names a cell whose verifiers all hold audits and have reported none for 60 s, or for 16 times an audit's usual duration if that is longer.
A throttled worker's status also names a late check as a cause.

**Rejected.** Letting such a verifier go silent. A cell must go on verifying and banning while cell 0 is down.

**Cost.** A new run whose first audits take over a minute has its cells named until one ends.

**Tests.** `test_cell_whose_verifiers_finish_no_audit_is_named`, and tests/reproductions/cells/cell_with_cut_off_verifiers_is_healthy.py.
