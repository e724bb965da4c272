# Stores without their pack files counted as intact

**Found by** an independent model tester of earlier testers' leads.

**How it showed.** Two stores restarted with their counters and no packs. The nodes stayed in service, and nearly all acknowledged samples ended as `rejected`.

**Cause.** A start compared only the counter.

**Fix.** The counter's file also lists each pack with its durable size, and both processes check that list at their start. A pack is unlisted before it is reused or deleted.
That write could keep a full disk from ever freeing space, so on ENOSPC the store cuts the list off the file instead.

**Cost.** About 14 bytes for each pack in the file that is written every second, and one more such write when packs are released. Like the counter, the list is up to 1 s old. Earlier releases ignore it.

**Tests.** tests/unit/store/test_store_marker.py and `test_two_stores_without_their_packs_make_the_ledger_wait`.
