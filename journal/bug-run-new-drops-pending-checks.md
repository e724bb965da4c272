# `run new` and a repeated backup dropped checks that would have banned a forger

It is what remained of [dropped mismatches](bug-run-change-drops-mismatch.md) and of [forgiven audits](bug-031-pending-audits-forgiven.md).

[A later fix](bug-run-new-refuses-for-pending-checks.md) has replaced the refusal and `--discard-mismatches`.

**Found by** the models that made those fixes. An independent model tester of the operator's tools found the second row.

| How it showed | Cause | Fix |
|---|---|---|
| `run new --from-version` exited with 0, and a suspected forger was never banned | It did not wait, since training would have deleted the checkpoint | It stages the checkpoint and its weights first. `EndRun` keeps a staged point again, and an external one stays in `list_needed_checkpoints()` |
| With a cell down, it failed with "that checkpoint is no longer kept" | Fencing that cell took 5 s | The same staging |
| A mismatch was dropped if its cell was down, or missed one query | No answer counted as no mismatch | A cell's report names suspected workers, and the wait keeps a cell's last answer |
| Forgeries that were drawn while the verifiers were down banned nobody | Only mismatches were awaited | The audits from before the command are awaited too. They are a fixed set, so new samples cannot prolong the wait |
| A backup's third attempt omitted every mismatch | A decided check's payload could be deleted during the copy | Those payloads are read first. A late attempt omits only a check that the ledger has decided since the backup began |

**Left.** Three kinds of audit still ban nobody, and cost their worker only the credit at stake:

- Those drawn during `run new`. Stopping the learner first avoids them, once the open leases have ended.
- Those of a cell that does not report to cell 0, and mismatches since its last report. Such a cell nearly always has audits, so waiting would make `run new` need every cell.
  It cannot decide them on its return, because cell 0 has deleted the weights and the problems.
- Those that a restore ends. A backup cannot know of later ones. For earlier ones it would have to pin every audit's payload, in every cell, only to repeat verdicts that the lost ledger
  gave seconds later; those bans are lost like all others since the backup.

**Cost.** `run new` refuses after 60 s if audits are pending and no verifier decides them, or if a cell that is down had reported a mismatch. `--discard-mismatches` ends the run anyway.
`StageUploads` and a cell's report have one more field each. A backup holds the suspected payloads in memory.

**Tests.** tests/unit/admin/test_pending_checks.py, `test_staged_point_outlasts_later_checkpoints`, `test_start_outlasts_a_checkpoint_that_is_published_during_the_wait` and
`test_late_attempt_of_a_backup_keeps_a_pending_mismatch`, which injects the restarts. On unchanged processes: tests/reproductions/verifiers/run_new_drops_pending_checks.py and
tests/reproductions/operator/run_new_waits_for_down_cell.py.
