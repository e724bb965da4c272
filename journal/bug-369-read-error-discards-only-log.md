# A node with a passing read error gave up the only current log

**Found by** an independent model tester of the fix of bug 355, which had caused it.

**How it showed.** After a reboot, one node had EIO for 15 s, one had an old disk and the third was behind. The first moved its log away, and the ledger then waited for good.

**Cause.** Its peers reported intact disks, although the gateway's report had shown them to be behind.

**Fix.** A recovering node reports an intact disk only once the witnesses have confirmed the logs that it knows of.

**Tests.** `test_two_nodes_vouch_for_their_disks_only_if_they_reach_the_witness`.
