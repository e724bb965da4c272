# An upgrade disabled the guard against a new learner host's settings

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a file that 0.6.0's `host add` had written, 0.7.0's trainer changed `max_lag` from 2 to 4 without a word.

**Cause.** The digest covered the defaults, so a new field or default looked like an edit of the file.

**Fix.** It covers only the values that differ from the defaults. A digest of an earlier release always counts as unedited, since reproducing it would need every release's defaults.

**Cost.** On such a host, the next change of `[run]` exits with 2 until `unconfirmed_run_digest` is deleted, as the error says.

**Tests.** tests/integration/cluster/test_unconfirmed_settings.py.
