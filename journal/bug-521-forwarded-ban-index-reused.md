# A forwarded ban was lost after cell 0 resumed from old disks

**Found by** an independent model tester of the fixes to bans.

**How it showed.** A moved machine was banned by its old ID. Cell 0 then resumed from older disks with `--trust-disk`, and the operator ran `run new --from-version`.
`ban add` of another moved machine's old ID exited with 0, and that machine had 87 to 120 more samples trained on.

**Cause.** The root numbers the bans that it forwards, and a cell acknowledged them with a count. The root had lost index 0 and assigned it again, and the cell's count covered it.

**Fix.** A count alone confirms nothing. Each sequence that the root numbers was checked:

| Sequence | Now |
|---|---|
| Forwarded bans | The cell reports a digest of those that it has counted. If the root's differ, it inserts empty entries up to the cell's count, and so sends its own again |
| Enrollments and moves | The cell reports the keys of its new workers. An enrollment whose ID names another key there gets the next free ID. Before, it was dropped, and a ban of its key blocked all later forwarded bans |
| A move or an enrollment that the root has lost | When the cell reports the key, the root places the machine and its account there, and forwards the account's active bans. The same tester found this after the first fix: `ban add` of the old ID banned the machine in cell 0 only |
| Backups | The root's count rises to the cell's. Before, `backup create` failed until it had passed that count |
| Versions and epochs | Already [refused](bug-root-behind-another-cell.md) |
| Task changes, problem weights and manifests | They start again with a new run. For a run that resumes, see [524](bug-524-cell-keeps-lost-task-change.md) |

The root ignores a report that omits keys which it lacks. On the real programs, the first report after the loss was a retry from before it, and hid a lost move.

Raising the root's index at the first report was rejected: it misses a ban that is added before that report.

**Cost.** A report has 32 more bytes, and the key and account of each new worker. A forwarded ban that is in flight during the upgrade is sent twice.

**Tests.** tests/unit/exchange/test_reused_numbers.py.
