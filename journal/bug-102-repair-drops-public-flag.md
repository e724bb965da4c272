# Repair could drop a blob's public flag

**Found by** an independent model tester of storage.

**How it showed.** A checkpoint and a snapshot shared their chunks, and one store had missed the snapshot's upload. After the other two
nodes had got new disks in turn, gateways answered 404 for the snapshot.

**Cause.** The flag exists only in each store's copy, and a rebuilt store copied the flags of one random peer.

**Fix.** For each private bulk blob that it fetches, a store asks the other peer for a public copy. Two stores gave receipts
for the public upload, so one of any two peers has the flag. If the other peer does not answer, the repair goes on without it.

**Cost.** One more request per batch of checkpoint chunks or archive pages, whose reply is normally empty.

**Test.** `test_rebuilt_store_takes_the_public_flag_from_either_peer` in tests/integration/store/test_released_files.py.
