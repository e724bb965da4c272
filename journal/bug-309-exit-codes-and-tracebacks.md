# Wrong exit codes, and tracebacks for bad settings

**Found by** independent model testers of the operator's tools and of first use.

**How it showed.** `cell abandon` before a checkpoint and `account move` to a cell that is down exited with 2, although a retry helps. So did a role after an I/O error on a credential, which systemd then left stopped. `run release` showed no notice between two runs.
`verifier retire` waited for an abandoned cell. `init` ended with a traceback for an unknown `~user` or a non-ASCII host.

**Cause.** Both refusals used the reason for invalid input, and every failed read was a configuration error. The notice was read from the run. The others were not checked.

**Fix.** These exit with 1. Status has the notice. Commands skip an abandoned cell, and both settings are refused before any write. A node whose two peers are gone names `--from-survivor`. The table of exit codes lists 130.

With all three disks of a cell lost, `rollex up` exited and status did not name the loss. Since bug 205's fix, it runs on and status names it.

**Cost.** `rollex status --json` has one more field, `releases`.

**Tests.** tests/unit/admin/test_operator_refusals.py, and the last of tests/unit/cluster/test_config.py.
