# `worker status` showed an old status as current

**Found by** an independent model tester of the volunteer's program.

**How it showed.** On a full disk it said `generating` 15 s after a pause, and `worker set --no-run-code` ended in a traceback.

**Cause.** Both files were replaced through a new file, and nothing checked the status file's age.

**Fix.** Both are overwritten if they cannot be replaced. A status that is over 10 s old says so in place of the activity.

**Cost.** None.

**Tests.** `test_old_status_is_not_shown_as_current`, `test_consent_can_be_withdrawn_on_a_full_disk`.
