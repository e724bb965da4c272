# A repaired verifier exited although a check passed during its search

**Found by** an independent model tester of the verifiers, as a lead. It was reproduced in process only.

**How it showed.** After a failure of controls in its cell, a healthy verifier found no control and exited, although it had passed a comparable check meanwhile.

**Cause.** Whether it needed a control was decided before the search.

**Fix.** A pass during the search counts too. The failed check is then repeated, as after a control.

**Test.** `test_pass_during_the_search_proves_a_repair` in tests/unit/verifier/test_controls.py.
