# A control and the repeat of an overclaim ran in different processes

**Found by** an independent model tester of trust.

**How it showed.** One child process in each of two verifiers returned 0. Five honest workers were banned in 11 trials.

**Cause.** A confirmation released its slot between the control and [the repeat](bug-fault-ends-before-controls.md). The control passed in a healthy child, and the repeat failed in the faulty one.

**Fix.** It keeps the slot, and the pool gives it the child that it used last. Twelve trials had no ban.

**Tests.** `test_confirmation_keeps_its_slot_from_the_control_through_the_repeat` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/repeat_runs_in_faulty_process.py.
