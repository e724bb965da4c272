# Edited startup values were dropped, and default idempotency keys gave a wrong temperature

**Found by** an independent model tester of the documents' caveats.

**How it showed.**

1. A trainer whose startup values were edited restarted with a replay. The calls returned, the old values stayed, and later launches took the edit for a repeat.
2. A schedule of 0.9, 0.5, 0.9 that was killed at its last change stayed at 0.5.
3. After 4,200 startup calls, a restart undid the operator's change.

**Cause.** A replayed call only filled missing values, and its key was recorded all the same. Every call in a launch's first step counted as a startup call. The oldest startup key was evicted.

**Fix.**

1. The root records the values that each step since the checkpoint has set. A new call in the first replayed step takes effect in the open step, except for those values ([bug 353](bug-353-replay-undoes-schedule.md)).
   A call whose values were dropped leaves no key. For steps from before the upgrade, see [bug 466](bug-466-startup-edit-at-upgrade.md).
2. A startup key is marked once a later step makes an unnamed call of its scope. Its repeat is then refused, if it would change a value.
3. No key is evicted; the 250,001st is refused.

**Options for 2.** [The histories are equal](idempotency-keys.md), so only a refusal or a guess is possible.

| Option | Why not |
|---|---|
| Apply the call | Every startup call would undo the trainer's own later change, in silence |
| Compare the call sites | Right for a loop and for a separate startup line, and silently wrong for an `if` chain or across launches |
| Refuse after any later call that overlaps | It stops the documented curriculum, which sets prior weights at startup and turns solved problems off later |

**Cost.** A trainer that sets a value at every start, and changes the same value later without a name, is now refused at its next start. The changelog has the step. 23 test cases recorded the
earlier behaviour; they now run with named later calls, where nothing may be refused, and with unnamed ones, where the values must be the same after a refusal.

**Still open.** The first return to startup weights is ignored, with a warning, if it falls in a launch's first step and the calls between had other problems.
No rule on the calls can fix it. One trainer sets priors at startup and turns solved problems off; another resets them every 100 steps. If both restart at step 100, their calls are the same, and the first needs the call ignored while the second needs it applied.
Only a refusal is safe for both, and it would stop every restart of the first, which is the documented curriculum. Refusing only a call that had no effect at its first use would cover a reset to weight 1, but would stop a trainer whose priors are all 1.
Two further signals were examined, and neither decides. The call's site is the same at its first use and at the restart in both trainers. A predecessor that trained in that step without making the call proves a repeat, but that is the case that already works; one that stopped just after its checkpoint proves nothing.
[Bug 412](bug-412-reverted-startup-edit-dropped.md) is a further case of 1.

**Tests.** tests/integration/learner/test_startup_calls.py, and `test_key_tables_are_bounded_and_forget_no_key`.
