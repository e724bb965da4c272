# Idempotency keys for task changes

**Problem.** A restarted trainer repeats its calls. 0.6.0 inferred which of them were repeats from five tables, value by value, in
about 220 lines of the state machine. Five bugs were fixed there one at a time ([the last](bug-new-call-ends-repeats.md)), and a trainer had no way to say what it meant.

**The undecidable case.** A trainer sets temperature 0.8 in step 0, the value becomes 0.5, and a new launch sets 0.8 in its first step.
For a startup call that is a repeat. For a schedule that has returned to 0.8 it is a change. The two histories are equal, so only a name can separate them.

The options were compared on the 142 cases of tests/integration/learner/test_replayed_calls.py and tests/unit/exchange/test_task_changes.py, which recorded the behaviour of 0.6.0.

| Option | Outcome |
|---|---|
| Require a name | Not built. Every trainer that follows the earlier docs fails. After the upgrade its names are new, so its startup calls override later changes once |
| Default key: the arguments | Not built. A schedule can never return to a value |
| Default key: the arguments and the step | Not built. Each restart repeats its startup calls in a new step |
| The same, with the first steps of all launches as one step | 22 cases differ. An edit of a startup value from 0.8 to 0.5 and back trains at 0.5 |
| Also, a call that takes effect retires earlier launches' keys of the same scope | 4 cases differ. In each, a launch repeats a call more often than its predecessor |
| Also, consecutive equal calls count as one | Chosen. 1 case differed, which imitated two ranks with one client; it now has two |

A key by position in the launch was rejected by reasoning: a startup call shifts the positions of the step's other calls.

**Names.** A name is never forgotten, since a forgotten one would take effect twice. Memory is bounded by refusing the 250,001st.
Default keys of a step end with it, since a replayed call only fills values that are missing. [Bug 233](bug-233-default-idempotency-keys.md) added the exceptions.
A call in parts has one record with a count of applied parts, so a repeat after a crash applies the rest.

**What changed for a trainer without names.** A call is now a repeat as a whole. 0.6.0 could apply some of its values,
and a new call retired every earlier value that it overlapped, whereas it now retires only keys of equal scope.
The model test of those rules was replaced by one of crashes and ranks on the real client.

**Upgrade.** The migration turns the recorded startup calls and those of the open step into default keys. 0.6.0 stored no scope for problem weights,
so such a key can be retired only after a launch has repeated it. tests/integration/learner/test_idempotency_keys.py restarts a trainer on a state that 0.6.0 wrote.

**Held-out problems.** Weights on them biased the held-out mean. The client and the ledger refuse them, and the migration resets stored ones through the
ordinary sequence of weight updates, so every cell follows. Sums that were already reported cannot be corrected.
