# One wrong 0 among unparsed controls ended a healthy verifier

**Found by** an independent model tester of the verifiers (tests/reproductions/verifiers/unparsed_search_cost.py with `MODE=stale_control`).

**How it showed.** All wrong answers were unparsed, a worker claimed 0 for everything, and one verifier agreed with a few of those claims. The healthy verifier exited as faulty. One of eleven runs had no further step, even after the repair.

**Cause.** [Unparsed controls do not count](bug-unparsed-answer-clears-lenient-verifier.md), so one control that rises ends a verifier. It cannot tell a wrong control from its own fault.

**Open.** Counting unparsed controls again would let wrong rewards be trained on, which is worse than the exit.

**Test.** `test_one_wrong_zero_among_unparsed_controls_ends_no_healthy_verifier` in tests/unit/verifier/test_controls.py, which is expected to fail.
