# Three unmounted volumes started an empty ledger, which then refused the real disks

**Found by** independent model testers of the ledger and of its leads.

**How it showed.** Three healthy nodes served a new run. The real disks then counted as lost, or joined the empty ledger and diverged, since both were in term 1.

**Cause.** Three empty logs were always a new cluster, and nothing identified a ledger.

**Fix.** They found none if a marker or a [witness](witnesses.md) shows an earlier log; `ledger recover --start-empty` overrides that. A cell of which cell 0 knows no machine, as after the restore of an earlier backup, needs no command.
If all three machines reboot while no server runs, nothing can show an earlier log. So each ledger has an ID. A node waits while a peer has another, and a marker of another ledger says nothing against its disk.
A restored log must replace earlier ones, so at first it was exempt, and one lagging disk of it could resume with the empty ledger's two. Those now count as lost for it.

**Cost.** Deleting all three directories to start afresh now needs the command.

**Tests.** tests/unit/consensus/test_operator_permissions.py and tests/integration/replica/test_returning_disks.py.

**Still open.** Three machines that reboot unmounted while no server runs found an empty ledger. `test_three_machines_that_reboot_unmounted_found_no_ledger` is expected to fail. A marker on each system disk would show it, but rollex knows no durable directory outside the volume.
