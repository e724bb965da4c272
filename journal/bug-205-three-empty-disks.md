# Three unmounted volumes started an empty ledger, which then refused the real disks

**Found by** independent model testers of the ledger and of its leads.

**How it showed.** Three healthy nodes served a new run. The real disks then counted as lost, or joined the empty ledger and diverged, since both were in term 1.

**Cause.** Three empty logs were always a new cluster, and nothing identified a ledger.

**Fix.** They found none if a marker, a [witness](witnesses.md) or a start record shows an earlier log; `ledger recover --start-empty` overrides that. A cell of which cell 0 knows no machine, as after the restore of an earlier backup, needs no command.
If all three machines reboot while no server runs, only the start record remains. It is a file beside rollex.toml, the one directory that a running process is known to see. A node that cannot write it counts it as present, so a read-only configuration, or the unit file of 0.7.0, is protected too.
The operator can still start an empty ledger by mistake, so each ledger has an ID. A node waits while a peer has another, and a marker of another ledger says nothing against its disk.
A restored log must replace earlier ones, so at first it was exempt, and one lagging disk of it could resume with the empty ledger's two. Those now count as lost for it.

**Cost.** Deleting all three directories to start afresh now needs the command, and so does a new cluster whose configuration directory is read-only. The systemd unit makes one subdirectory of /etc/rollex writable; that change has not run under systemd.

**Tests.** tests/integration/cluster/test_unmounted_volumes.py, on the real programs; tests/unit/consensus/test_operator_permissions.py and tests/integration/replica/test_returning_disks.py.

**Rejected.** A second state directory: only the unit file could name it, and it may be on the same volume. Founding only by command: every first start would need one more step.
