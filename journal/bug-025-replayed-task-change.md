# A replayed `change_task` undid a later change

**Found by** an independent model tester of the learner's client.

**How it showed.** A trainer set a temperature from version 4, and the operator revised it for the same version. The trainer restarted and
replayed its step, and later samples had the trainer's value again.

**Cause.** Within one `from_version` the last call won, and a repeated call looked like a new one. A replayed `set_problem_weights`
likewise brought back old weights until the replay had caught up.

**Fix.** A call in a replayed step is marked, and sets only what has no value yet. The root also keeps 256 calls; if
an earlier learner made the same call in the same step, or both made it in their first step, its revisions since then are applied again on top of it.

**Failed attempt.** The first fix kept only the open step's calls. An independent model tester of clients showed that a trainer which schedules a change
at every start still undid a revision from before its checkpoint.
The second took any equal call for a repeat. An independent model tester of request histories showed that a restarted trainer which returned to an
earlier value, steps later, got its predecessor's revision instead.
The same tester showed that a startup call was not recorded if it was first made in a replay; now it is.
A third tester, of the clients, found three more startup calls that undid later changes (tests/reproductions/rewards/restart_repeats_startup_change.py):

| Call | Cause | Fix |
|---|---|---|
| `change_task` without `from_version` | The default differs in each launch, so the calls were unequal | A repeat takes the `from_version` of its first launch |
| `set_problem_weights` | Only a replay was protected | The root keeps the digests of startup calls |
| Any, after 256 steps that each scheduled a change | The startup call was evicted | Calls that no restart needs are evicted first |

Matching startup weights problem by problem failed: a tester of the fixes showed that it dropped a new call with some of the same weights, and counted
each rank's call as another (tests/reproductions/rewards/new_startup_call_is_dropped.py).

Skipping the call during a replay was rejected: it would drop a call that a restarted trainer makes for the first time.

**Cost.** During a replay, a trainer cannot revise a value that is already set for the same `from_version`, or a problem's weight.
A call that only happens to equal the previous launch's first one has no effect. The root keeps one more record for each problem whose weight is set at startup.

**Tests.** The first ten in tests/integration/learner/test_replayed_calls.py.
