# `rollex up` lost saved settings, or corrupted rollex.toml

**Found by** an independent model tester of the operator's commands.

**How it showed.** With `[run.retention]` appended to the file, `up --set run.verification.min_audit_rate=0.5` saved an empty
table, and `up --environment stack` a file that no command could load. Beside a dotted key, a new table got the wrong name and took
over the keys after it.

**Cause.** For a table that is spread over the file, tomlkit returns a proxy, and a write into a child that was just created through it
goes to a copy. After a dotted key it inserts a table's header in the middle of the parent. The writer validated its input, not its output.

**Fix.** Each key is set with one assignment of the whole nested value. The result is parsed again, and must equal the expected tables.
If it does not, the value is written as an inline table, which has no header; if that fails too, nothing is written and the error names the key.

**Rejected.** Always writing inline tables: the operator could then no longer add `[run.environment.options]` by hand. Dumping the
parsed tables: it loses the comments.

**Test.** `test_an_update_is_saved_in_every_layout_of_the_tables` in tests/unit/cluster/test_config.py.
