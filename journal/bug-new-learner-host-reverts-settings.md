# A new learner's host reverts the run's settings

**Found by** an independent model tester of backups.

**How it showed.** Edit `[run]` in the learner's host directory and train. Run `host add NEW --learner`, and train there. `max_lag` went from 1 to 4,
and retention deleted 320 payloads, in 2 of 2 runs.

**Cause.** `_write_host` (cluster/provisioning/directories.py) wrote a new host from the operator's unedited rollex.toml, and `open_session` accepts changed settings silently.

**Fix.** A host that gains the learner's role, new or not, takes `[run]` and `[learner]` from the existing learner hosts, and the command names the keys.
It refuses if those hosts disagree, or if the host's own edits contradict them.

Once the last learner's directory is deleted, there is nothing to copy. The host's file then gets `unconfirmed_run_digest`, the digest of its `[run]`.
While that table is unedited, its learner refuses to change a stored setting, and names the stored values (cluster/unconfirmed_settings.py).

**Rejected.** Reading the settings from the ledger in `host add`: provisioning works offline, also before a cluster's first start.

**Cost.** On such a host, a change that comes only from `overrides` is refused too, until the key is deleted.

**Limit.** Any edit of `[run]` confirms the whole table. The built-in learner's `[learner]` is stored nowhere else, so the command can only warn about it.

**Tests.** The two `test_a_new_learner_host_*` and `test_learner_hosts_without_a_predecessor_are_marked_as_unconfirmed` in
tests/unit/cluster/test_provisioning.py; tests/integration/cluster/test_unconfirmed_settings.py.
