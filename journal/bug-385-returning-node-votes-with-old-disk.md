# A node that returned to its earlier machine voted with its old disk

**Found by** an independent model tester of shared machines.

**How it showed.** `ledger replace 0 spare --cell 1` moved a node off machine a, which kept running for cell 0. With c down, spare and b acknowledged samples. Then spare was lost, b crashed, `ledger replace 0 a --cell 1` moved the node back, and c returned. a and c elected a leader without those samples: 175 of 796 were lost.

**Cause.** A marker shows that a disk has every write that *this machine* confirmed. It says nothing of writes that another machine confirmed for the same node. The only guard was the sentence "Never start the old machine again". After a reboot the old disk still counted as intact, and an old process that was never stopped needed no disk check at all.

**Fix.** One rule: a disk or process counts only under the assignment in which it recovered. `ledger replace` increments the node's `replacement_counts` entry in every rollex.toml, also under the same name.

- The replica's directory records the count when its log has recovered. Under another count the log is lost, like a rolled-back one, with or without a marker.
- The store's counter file has the count in its name, so an old store has no counter and counts as lost.
- A running replica or store exits when its count changes in its file.
- Raft messages carry all three counts, and a node logs the highest that it has seen before it answers a probe. A new node votes only after both peers have answered, so both then refuse the old one, also if they start with their old files.
- A node that has lost that log learns the counts from its other peer, and then restarts its recovery, since the replaced node's reply no longer counts.

A count of 0 writes no key, file or header, so the files and markers of 0.7.0 keep working.

**Rejected.** The count in the marker's name alone: the old disk would look rebooted and intact, and could be one of the two intact disks of a recovery or of `--trust-disk`. Deleting the markers of unlisted cells at the start: it misses a machine that was down or never restarted. Moving the old directory away: it doubles the disk use, and removes a copy that `--from-survivor` may need.

**Not covered.** Replacements by an earlier release were not counted, but the next one is.

**Cost.** A node whose machine is only renamed, or whose disk is moved, counts as lost until it has recovered from both peers. Every host's file changes at a replacement under the same name, and 0.7.0 refuses the new key. After a replacement, a cell's Raft messages have 13 more bytes. Copying the earlier files back no longer undoes a replacement.

**Tests.** tests/integration/cluster/test_replaced_nodes.py, with the old machine restarted, rebooted, still running, and running with its old file; and with two old files, where the second machine's disk is intact or empty. tests/unit/consensus/test_replacement_counts.py.
