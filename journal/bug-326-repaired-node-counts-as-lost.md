# A node that status called repaired still counted as lost

**Found by** an independent model tester of histories.

**How it showed.** Node 0 replaced its store, and was restarted as soon as it had no `waiting_reason`. When node 1 then lost its disk, the ledger waited for good.

**Cause.** The store's counter and `store-generation` recorded the repair up to 1.5 s after the status had reported it.

**Fix.** The node keeps its reason until a restart would find it intact. Both files are written as soon as the repair ends, so that adds about 0.1 s.

**Tests.** `test_node_in_service_counts_as_intact_at_once`.
