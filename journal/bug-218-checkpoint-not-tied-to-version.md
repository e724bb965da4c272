# Nothing tied a checkpoint to its version

**Found by** an independent model tester of the documents' caveats.

| How it showed | Cause | Fix |
|---|---|---|
| A deferred checkpoint of live state trained a step twice | It was the latest version's, so no restart recomputed anything | If the function outlasts the delivery of the next samples, its commit waits for the next version. A restart from it is then checked, and refused if the state had changed |
| With `allow_inexact_replay`, a reset model was published | Any difference passed | The difference must be under half of what training changed |
| An own loop that checkpoints every version and restored it wrongly published that model | Nothing was replayed, and the loop does not call `confirm_weights` | The first new version is refused if it undoes the recent training in one long step |
| One URI for all checkpoints left none after a kill | Nothing noticed the reuse | The first overwrite of a needed checkpoint is committed, and then raises |

[Restart checks](restart-checks.md) has the options that were rejected, and what remains unchecked.

**Open.** Without `confirm_weights`, a restore that loses fewer than about ten steps, or a few layers, passes. So can one that goes far behind the oldest snapshot, and any while no earlier version is stored. The client sees only the next version, and an honest step may also undo its predecessors. One case of `test_first_version_after_a_restart_must_continue_the_latest` is expected to fail.

**Cost.** A kill can replay one more step. A deferred checkpoint in bytes that was held is uploaded inside the next `publish_version`. An inexact replay downloads up to two more versions, and an unconfirmed restart two, or four if it is suspect. A deliberate reset in a launch's first step needs `confirm_weights` or `run.unchecked_replay_version`. Each external checkpoint takes one more query.

**Tests.** tests/integration/learner/test_restart_checks.py. The tests of inexact replay in test_deferred_checkpoints.py recomputed version 1 as 101; they now differ in one element.
