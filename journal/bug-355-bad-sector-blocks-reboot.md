# One unreadable file stopped the ledger after a reboot of all nodes

**Found by** an independent model tester of the fix of bug 201, which had caused it.

**How it showed.** The node with EIO waited until both peers were in service. They waited for its reply, and `--trust-disk` required that reply too.

**Cause.** Being in service was more than the node needs of its peers, and it answered status requests like any other node.

**Fix.** It gives its files up once both peers report disks without a known loss, which is the condition for one lost disk. `--trust-disk` and `--from-survivor` leave such a node out.

**Tests.** `test_node_with_a_bad_sector_copies_its_peers_once_both_answer`.
