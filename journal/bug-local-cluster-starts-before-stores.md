# `rollex status` failed just after a local cluster had started

**Found by** an intermittent failure of `test_a_released_data_directory_opens_whole` on a loaded machine.

**How it showed.** The command exited with 1: "fewer than two blob stores have registered with the ledger".

**Cause.** `LocalCluster.start` returned at the first election, and the stores register after that.

**Fix.** It also waits for two registered stores in each cell, which takes a few tenths of a second.

**Test.** tests/integration/cluster/test_local_start.py.
