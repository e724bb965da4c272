# Two spellings of a host counted as two machines, and markers could outlive a reboot

**Found by** a model that read the release notes, and independent model testers of the ledger and of first use.

**How it showed.** `init` and `ledger replace` accepted `a` with `A` or `a.`, and two forms of one IPv6 address. `ledger.marker_directory` could be on a disk, or inside the data directory.

**Cause.** Hosts were compared as text, and `ledger replace` compared only whole addresses. Nothing checked the marker directory.

**Fix.** The ledger hosts of a cell, and its verifier hosts, are compared by a normal form (cluster/provisioning/host_names.py). A marker directory inside the data directory is refused. On any other disk, each boot uses its own subdirectory, so a reboot loses the markers as it does in memory.

**Rejected.** Resolving names: they need not resolve on the operator's machine, and a wildcard would refuse sound ones. So two DNS names of one machine are still accepted. Checking at each load of the file would keep `ledger replace` from repairing such a cluster.

**Cost.** A node with markers on a disk starts once as after a reboot.

**Tests.** Those on two machines in tests/unit/cluster/test_provisioning.py, of which the one with two names is expected to fail, and test_marker_directory.py beside it.
