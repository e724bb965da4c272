# Two spellings of a host counted as two machines, and markers could outlive a reboot

**Found by** a model that read the release notes, and independent model testers of the ledger and of first use.

**How it showed.** `init` and `ledger replace` accepted `a` with `A` or `a.`, and two forms of one IPv6 address. `ledger.marker_directory` could be on a disk, or inside the data directory.

**Cause.** Hosts were compared as text, and `ledger replace` compared only whole addresses. Nothing checked the marker directory.

**Fix.** The ledger hosts of a cell, and its verifier hosts, are compared by a normal form (cluster/provisioning/host_names.py). A replica or store also resolves its peers' names at its start, and exits with 2 if one leads to an address of its own machine (cluster/colocation.py). It also exits if two nodes' names resolve to the same addresses and have the same port, as behind NAT. A peer that is written as a loopback address is exempt, and one that does not resolve is ignored. A marker directory inside the data directory is refused. On any other disk, each boot uses its own subdirectory, so a reboot loses the markers as it does in memory.

**Rejected.** Resolving names in `init`: they need not resolve on the operator's machine, a wildcard would refuse sound ones, and DNS can change later. Comparing boot IDs between nodes: containers on one host share theirs, and it needs a new message. Checking at each load of the file would keep `ledger replace` from repairing such a cluster.

**Not detected.** Containers or virtual machines on one host, and two different addresses or ports that NAT or a proxy forwards to one machine. One address with three ports may be three machines, so it is accepted. Verifier hosts are compared by name alone.

**Cost.** A cell that has run with two nodes on one machine waits after the upgrade, until `ledger replace` has moved one. A node with markers on a disk starts once as after a reboot.

**Tests.** Those on two machines in tests/unit/cluster/test_provisioning.py, and test_colocation.py and test_marker_directory.py beside it. test_colocation.py replaces a test that expected the refusal from `init`.
