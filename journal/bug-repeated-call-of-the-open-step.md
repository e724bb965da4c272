# A repeated call of the open step undid a later one

**Found by** an independent model tester of the clients (tests/reproductions/rewards/repeated_weights_undo_later_call.py).

**How it showed.** In step 2, a trainer set a problem's weight to 1 and then to 0, and exited. Its restart repeated only the first call, and the
problem was trained on again. `change_task` had the same fault.

**Cause.** The root recognized a repeated `set_problem_weights` only in a replay or in the first step of both launches. `change_task` assumed
that the restart would repeat the step's later calls too.

**Fix.** The root keeps the digests of the open step's calls. Each later learner may repeat each of them once, without effect, until it makes a new call
of that method. Ignoring every equal call was rejected: a trainer that sets A, B and A, and crashes before the third call, would stay at B.
Another tester showed that startup calls of `set_problem_weights` did just that (tests/reproductions/rewards/restored_startup_weight_is_dropped.py).
Such a call now sets the keys that its own learner has set otherwise, and is new once that learner has repeated every call of the open step.
A first attempt applied all of its keys. A third tester showed that a second rank's repeat then undid every later change (tests/reproductions/operator/second_rank_undoes_later_change.py).
A fourth showed that a repeat without effect still counted as setting its keys, and that a learner's own call counted as a launch in between (repeated_startup_weights_undo_later_call.py, beside it).
The second tester also noticed that startup calls A, B, A of `change_task` overrode a later change when repeated: the learner's own repeat of A counted as a launch in between.

**Cost.** Two lists of at most 4,096 digests in the root's state.

**Follow-up.** [A new call ended the repeats of other keys too](bug-new-call-ends-repeats.md).

**Test.** `test_a_repeated_call_of_the_open_step_leaves_later_values` in tests/integration/learner/test_replayed_calls.py.
