# Seven reproduction scripts no longer ran

The scripts that this journal names are in the history of `tests/reproductions/`. They were deleted once their bugs had tests.

Their copy of the history check had a proxy that expected log envelopes without a rules version. The replacements in
tests/reproductions/history/ use tests/history_check/, with the same steps, timeouts and assertions.

Exit code 1 shows the bug, and 0 does not. The controls were not run on 0.5.0.

| Script | 0.5.0 | 8c745ab1 | 8c745ab1, `--control` |
|---|---|---|---|
| `account_lift_removes_own_ban.py` | 1 | 0 | 0 |
| with `--verdict` | 1 | 0 | 0 |
| `ban_report_omits_samples_before_move.py` | 1 | 0 | 0 |
| `late_lift_in_other_cell.py` | 1 | 0 | 0 |
| with `--invite` | 1 | 0 | 0 |
| `restore_hides_kept_checkpoints.py` | 1 | 2, then 0 | 0 |
| `run_new_deletes_last_checkpoint.py` | 1 | 0 | 0 |
| with `--after-earlier-run` | 1 | 0 | 0 |
| `run_new_fails_after_taking_effect.py` | 1 | 0 | 0 |
| `verifier_without_stores_stops_training.py` | 1 | 0 | 0 |

- In the run that exited with 2, the harness killed `backup create` after 60 s. Six clusters shared three cores, where a `ban verify`
  took as long, so load is the likely cause. That is not proven.
- With only its imports changed, `run_new_deletes_last_checkpoint.py` passed on 0.5.0, because the maintained harness keeps every
  tenth checkpoint. It now sets the default retention, which the original used. The table has the results with that setting.
- tests/reproductions/cells/late_lift_in_other_cell.py has more cases, but is not as strict as the original. It does not check that the machine
  gets no acknowledgement or was refused as banned, accepts any nonzero exit code of `ban remove`, and sends no `ban remove` in its control. So both stay.

## Other scripts that a fix made obsolete

| Script | Why it no longer passes | What replaces it |
|---|---|---|
| `deleted_replica_directory.py` | [Bug 14](bug-014-deleted-files-confirm-writes.md): the replica exits, and nothing restarts it | Its `--restart-damaged-node` |
| `pending_audit_is_forgiven_by_move.py` | Bug 31: `account move` waits for the audits, but the script starts the verifier only afterwards | tests/unit/exchange/test_pending_audits.py |
| `full_disk_takes_log_reserve.py` | [Bug 73](bug-073-packs-take-log-reserve.md) | tests/reproductions/storage/full_disk_takes_log_reserve.py |
| `later_invite_stops_worker.py`, `restore_ends_workers_of_newer_invite.py` | Bug 84: the worker retries, with another message than the scripts wait for | tests/reproductions/worker/restore_ends_workers_of_newer_invite.py |
