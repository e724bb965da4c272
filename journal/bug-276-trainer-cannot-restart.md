# A trainer could not restart, because of `max_divergence` or an undeleted checkpoint

**Found by** independent model testers of the documents' caveats and of disks.

**Cause.** Every process's first `int8` export enforced the limit, although a running trainer may drift past it. And released checkpoints were deleted only after the next one was written, for which a small disk had no room.

**Fix.** Once a session of the model is open in the process, the check only warns. TRL, both other examples and the documented loop delete released checkpoints as soon as the restored one is confirmed.

**Rejected.** Moving the refusal into the run's creation would end it for a program that exports without a client.

**Cost.** None.

**Tests.** `test_max_divergence_refuses_a_new_run_but_not_a_restart` in tests/unit/policies/int8/test_export.py; `test_restart_deletes_released_checkpoints_before_it_writes_one` in tests/unit/integrations/test_trl_restarts.py.
