# A failed `host add` could not be repeated, and `rollex up` ignored ports

**Found by** independent model testers of disk errors and of first use.

**How it showed.** After a full disk, the repeat said that the host's rollex.toml did not exist. `--set gateway.port` and `dashboard.port` were replaced by random ports.

**Cause.** A directory with a role's secret was taken for complete. `rollex up` chose every port of a new directory itself.

**Fix.** A new host's directory appears by one rename (interrupted-commands.md). A named port is reserved first, and the command exits with 2 if it is in use.

**Cost.** None.

**Tests.** `test_change_of_hosts` in tests/unit/cluster/test_interrupted_commands.py, and `test_named_ports_are_used_or_refused` in tests/integration/cluster/test_local_start.py.
