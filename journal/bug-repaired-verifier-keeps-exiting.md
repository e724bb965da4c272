# A repaired sole verifier exited at every start

**Found by** an independent model tester of verifiers. It was a regression from [running controls before every ban](bug-bans-despite-controls.md).

**How it showed.** A sole verifier failed its score controls and was repaired, while one worker claimed 2 for correct answers. It then exited 6 or 7 times in 70 s, with no step and no ban.

**Cause.** After a failure of controls, a ban needed a pass above the forger's true score, which was the maximum. Each such exit also recorded the failure again, after passes had cleared it.

**Fix.** The ledger sends the score that failed, and a pass or a control above that score is enough. An exit for lack of controls records no new failure, for rescores or for audits.
The same case had 56 steps, the ban and no exit.

**Tests.** `test_control_above_the_failed_score_proves_a_repair` in tests/unit/verifier/test_controls.py, `test_exit_without_controls_records_no_new_failure_of_controls`
in tests/unit/exchange/test_faulty_verifiers.py, and tests/reproductions/verifiers/repaired_verifier_keeps_exiting.py.
