# Several cells on the same three machines

**Problem.** One cell's applier is one process, so three machines with many cores carry no more than small ones. More cells on them use those cores, but provisioning refused a repeated host, and ports, the voter's file and the verifier's directory assumed one cell for each host.

| Option | Result |
|---|---|
| Two addresses for each machine | Works with 0.7.0, but needs a second address, directory, certificate and set of units. Nothing notices two nodes of one cell on one machine |
| A directory and a unit for each host and cell, such as `rollex@ledger-1` | Not built. Every copy, rotation, restart, backup and restore would be repeated for each cell, and existing hosts would need another layout to grow |
| **One directory and one unit for each role, which runs all of the host's cells** | Chosen. The unit file and the procedures stay as they are |

**Design.** A cell has one `port_offset`, and a host's file lists the cells of each role. Both keys are written only where cells share a host, so other files stay as 0.7.0 wrote them.

- The offset belongs to the cell and not to the host, so that all of a cell's gateways can be behind one name and port. Giving every new cell an offset would have changed the ports of cells that share nothing. The price is that two cells with equal offsets can never share a host.
- A host has one node index in all its cells. `ledger replace INDEX HOST` then names a machine, and `ledger.node_index` stays one number.
- A process that exits for good stops only its own cell's processes. Otherwise one cell's unprepared directory would stop every cell on that machine.
- Limits on a machine's resources (egress, cores, memory) are divided among its cells, so `cell add` does not multiply them. The default for GPU memory, what is free, is not.

**Disk.** By reading: a store measures the file system's free space anew before each allocation and compaction, so several stores keep one common reserve for the logs (4% of the disk, at most 512 MiB), and each releases its spare packs when that is short. Nothing assumes that a store is alone, except the operator's choice of `disk_limit_mb`. It stays a limit for each node: it is a replicated setting, cell 0 alone holds the weights, and halving it at `cell add` could stop a run whose files need more. `init` and `cell add` print the factor.

**Cost.** A gateway or verifier host of several cells has one more process, the supervisor. Each cell's processes read the weights separately. Repeating a finished `cell add` now adds another cell, where it used to be refused.

**Tests.** tests/integration/cluster/test_shared_machines.py grows a cell to two under load, destroys each machine in turn, and reads every acknowledged sample from the two rebuilt ones. Its second test found bug 384.
