# A late `DrainChecks` of a failed `run new` stopped intake

**Found by** an independent model tester of the admin commands. It was a regression from [the drain](bug-run-new-refuses-for-pending-checks.md).

**How it showed.** A proxy delayed the request until `run new` had failed and another command had finished. Workers were then refused for 30 s. The same would follow the restore of a backup from during a drain.

**Cause.** Only conditional commands carried their timeout to the leader, and a backup kept the end of the drain.

**Fix.** `DrainChecks` carries its timeout too, and a backup ends the drain.

**Rejected.** Making it conditional: each poll would then supersede the other processes' commands that are in flight.

**Tests.** `test_drain_that_arrives_after_its_timeout_does_not_stop_intake`, `test_backup_during_a_drain_acknowledges_samples`, and tests/reproductions/history/late_drain_stops_intake.py.
