# After one start with an unmounted volume, a good disk counted as lost for good

**Found by** an independent model tester of the ledger.

**How it showed.** With both unchanged disks back, all three nodes still said "put the lost disks back".

**Cause.** The store overwrote its memory marker from the empty directory. The real one then differed, and the replica logged that loss on the good disk.

**Fix.** A store writes its counter and marker only once it has registered, since it has given no receipt before. A store's loss is no longer logged: its directory shows it, so putting back only `store/` works too.
Reading the code showed a third case. A volume that was mounted under a running store made it miss its packs, and delete the real counter. Both processes now exit, and change nothing, when another directory takes their path.

**Tests.** The first two of tests/integration/replica/test_returning_disks.py.
