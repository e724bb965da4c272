# A fault that ended before the controls banned honest workers

**Found by** an independent model tester of the verifiers (tests/reproductions/verifiers/brief_shared_fault_bans_workers.py).

**How it showed.** Both verifiers' scorers returned 0 for one second. Two runs banned 6 and 1 of 7 honest workers; a fault of 30 s banned nobody.

**Cause.** The fault ended during the search for controls, which then passed. The mismatch from before was reported unchanged. Audits and a sole verifier had the same fault.

**Fix.** After a control has passed, the failed check runs again. If it passes, the verdict is an error. Any other result leaves the failure, so a forger gains nothing by causing errors.

**Cost.** One more re-execution, or two more scores, for each failure that bans. A fault that returns just after the control still bans.

**Test.** `test_fault_that_ends_before_the_controls_bans_nobody` in tests/integration/verifier/test_confirmation.py.
