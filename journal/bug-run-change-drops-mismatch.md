# A new run or a restore dropped a mismatch that awaited confirmation

**Found by** a model reading the code. It was a regression from [the rule of confirmation](bug-021-one-verifier-bans-workers.md), since 0.5.0 banned on the first mismatch.

**How it showed.** Both verifiers stopped and one returned, so it waited 30 s before it confirmed its own mismatch. After `run new`, or the restore of a backup
from that time, the forger had lost its trust but was never banned.

**Cause.** Both ended every check, and deleted its payload.

**Fix.** A backup keeps each suspected check with its payload and weights, and the restored run decides it. The ban's evidence has the run ID that the worker signed.
A new run may have another policy, so it cannot do that. `run new` therefore waits until no mismatch is pending, and refuses if one from before the command is
undecided after 60 s. `--discard-mismatches` is for a run whose verifiers cannot work at all.

**Failed attempt.** `run new --from-version` waited too. An independent model tester of the fixes showed that training then deleted the chosen checkpoint, which is worse than a
missed ban. It now [pins the checkpoint first](bug-run-new-drops-pending-checks.md).

**Rejected.** Banning every suspected worker at the run's end would ban the honest ones that a faulty verifier suspects. A refusal by the ledger would let a
forger with many keys prevent `run new`.

**Left.** See [the later fixes](bug-run-new-drops-pending-checks.md), for a cell that is down and for a backup's third attempt.

**Cost.** `run new` can wait 60 s, and 3 s more for a cell that is down. A backup can have one more snapshot for each old version that such a check needs.

**Tests.** `test_restored_run_decides_a_suspected_check` in tests/unit/exchange/test_late_verdicts.py,
`test_run_ends_only_after_a_pending_mismatch_or_on_request` in tests/integration/cluster/test_new_run.py, and tests/reproductions/verifiers/run_change_drops_mismatch.py.
