# A new call made a restarted trainer's repeats override later calls

**Found by** a developer, as a limit of [the previous fix](bug-repeated-call-of-the-open-step.md). Property tests, written before this fix, found the other cases.

**How it showed.** A trainer set a problem's weight to 1 and then to 0, and exited. Its restart set another problem's weight and repeated the first call, and
the first problem was trained on again (tests/reproductions/rewards/new_weight_ends_repeats.py).

| Case | Cause | Fix |
|---|---|---|
| That one, with either method | A record of the open step had only a digest, so a new call deleted them all | A record has its keys, and a new call removes only those that it sets |
| A startup call with a `from_version` overrode a revision in the open step | The restart was assumed to repeat the revision | It leaves the keys of calls that are not repeated yet |
| A repeat undid the learner's own change of another key | The operator's revision was applied again in full | Only the repeated call's keys are |
| Startup calls A, B, A ended otherwise after a crash between them | The digest was of the rewritten call, and a repeated B did not count as the learner's own | The digest is of the call as it was made; a key is the learner's own once it has repeated all of the step's calls for it |

**Failed attempt.** Counting every repeated call as the learner's own at once would let a second rank's startup call override the step's later calls.
The first fix read all of the step's keys for each part of a large call. An independent model tester of rewards showed that this was quadratic; calls outside a part's range are now skipped.

**Cost.** The root's state has the keys of each call of the latest step that made any, once for each rank that makes it.

**Limit.** A startup call is new, with all of its keys, if a launch in between started with another value for any of them. That includes a launch that crashed before it could repeat the call.

**Tests.** tests/unit/exchange/test_repeated_calls_model.py, and `test_a_new_call_for_another_problem_does_not_end_the_repeats` in tests/integration/learner/test_replayed_calls.py.

**A leak in the first version.** Two recursive nested functions formed reference cycles, and the applier runs without the cyclic collector.
tests/simulation/test_reference_cycles.py showed it; they are now module-level functions.
