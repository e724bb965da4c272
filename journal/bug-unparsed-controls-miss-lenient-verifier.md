# Unparsed controls hid a scorer that was too high

**Found by** an independent model tester of the core, while testing [the previous fix](bug-unparsed-answer-clears-lenient-verifier.md).

**How it showed.** With default retention, a sole verifier gave 1 to every parsed answer for 35 s. With 70 or 90% of wrong answers unparsed, it never exited, and four runs trained on 166 to 575 wrong rewards.

**Cause.** If all four controls were unparsed, the higher score was accepted. After that, only unparsed samples got an agreed 0, so later searches missed the fault too.

**Failed attempt.** While all controls were unparsed, the verifier searched for others, up to 16 times. In five runs of the same cases, it exited and no reward was wrong.
But another independent model tester showed that each refutation then stopped training for 10 to 15 s on a link with 50 to 100 ms of latency. The longer search also reached a single wrong 0 of a faulty peer,
which ended the healthy verifier, and honest workers were then banned in two of five runs, against none of five without it (tests/reproductions/verifiers/unparsed_search_cost.py). The change was reverted.

**Open.** Both this miss and that exit, which also occurs with four controls, are known issues.

**Tests.** `test_unparsed_controls_are_replaced` in tests/unit/verifier/test_controls.py, which is expected to fail, and tests/reproductions/verifiers/unparsed_controls_miss_high_scorer.py.
