# A new learner's host reverts the run's settings

**Open.** It has no test yet.

**Found by** an independent model tester of backups.

**How it showed.** Edit `[run]` in the learner's host directory and train. Run `host add NEW --learner`, and train there. `max_lag` went from 1 to 4,
and retention deleted 320 payloads, in 2 of 2 runs.

**Cause.** `_write_host` (cluster/provisioning/directories.py) writes a new host from the operator's unedited rollex.toml, and `open_session` accepts changed settings silently.
