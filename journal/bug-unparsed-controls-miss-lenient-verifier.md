# Unparsed controls hid a scorer that was too high

**Found by** an independent model tester of the core, while testing [the previous fix](bug-unparsed-answer-clears-lenient-verifier.md).

**How it showed.** With default retention, a sole verifier gave 1 to every parsed answer for 35 s. With 70 or 90% of wrong answers unparsed, it never exited, and four runs trained on 166 to 575 wrong rewards.

**Cause.** If all four controls were unparsed, the higher score was accepted. After that, only unparsed samples got an agreed 0, so later searches missed the fault too.

**Fix.** While all controls are unparsed, the verifier searches for others, up to 16 times. In five runs of the same cases, it exited and no reward was wrong.

**Cost.** Up to 16 searches and 64 rescores for one underclaim or refutation.

**Left.** The fault is missed if all of those are unparsed, or if a search finds only those and timeouts.

**Tests.** `test_unparsed_controls_are_replaced` in tests/unit/verifier/test_controls.py, whose last case is expected to fail, and tests/reproductions/verifiers/unparsed_controls_miss_high_scorer.py.
