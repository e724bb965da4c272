# One long check stopped the leases of a cell with two verifiers

**Found by** an independent model tester of histories. It was a regression from offering overdue checks to other verifiers.

**How it showed.** During one audit of 40 s, no step ended for 29 s, although most verifier slots were idle.

**Cause.** The check was queued again once both verifiers held it. Nobody could take it, and admission read its age as a backlog.

**Fix.** A check that every verifier holds is not queued. An independent model tester of trust got the same stall by killing one of the two holders, since its
timeout queued the check again. After a timeout, the checks that every remaining verifier holds now leave the queue, until another verifier registers.

**Tests.** `test_long_check_that_every_verifier_holds_does_not_stop_admission` and `test_long_check_does_not_stop_admission_once_its_holder_is_alone` in tests/unit/exchange/test_faulty_verifiers.py, and
tests/reproductions/verifiers/long_audit_stops_leases.py.
