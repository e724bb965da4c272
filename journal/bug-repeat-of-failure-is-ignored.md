# The repeat of a failed check showed a fault, and the worker was still banned

**Found by** an independent model tester of trust, as leads. They were reproduced in process only.

| Cause | Fix |
|---|---|
| A repeat whose second score equalled the claim was an error, which leaves the failure | Any score that equals the claim prevents the ban |
| A failed self-test during a repeat or a control was suppressed like any error | The verifier exits |
| Without a control, nothing was repeated | Every failure that needs controls is repeated |

**Cost.** One more check for a ban without controls.

**Test.** `test_repeat_that_shows_a_fault_bans_nobody` in tests/integration/verifier/test_confirmation.py.
