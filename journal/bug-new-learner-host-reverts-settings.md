# A new learner's host reverts the run's settings

**Found by** an independent model tester of backups.

**How it showed.** Edit `[run]` in the learner's host directory and train. Run `host add NEW --learner`, and train there. `max_lag` went from 1 to 4,
and retention deleted 320 payloads, in 2 of 2 runs.

**Cause.** `_write_host` (cluster/provisioning/directories.py) wrote a new host from the operator's unedited rollex.toml, and `open_session` accepts changed settings silently.

**Fix.** A host that gains the learner's role, new or not, takes `[run]` and `[learner]` from the existing learner hosts, and the command names the keys.
It refuses if those hosts disagree, or if the host's own edits contradict them.

**Limit.** Once the last learner's directory is deleted, there is nothing to copy. The steps for a compromised host now add the replacement first.

**Tests.** The two `test_a_new_learner_host_*` in tests/unit/cluster/test_provisioning.py.
