# A lagging or cut-off node exceeded `disk_limit_mb` without bound

**Found by** independent model testers of the limits and of the ledger.

**How it showed.** A follower with a slow applier had 896 MB under a limit of 400, and health passed. One that was cut off filled its disk.

**Cause.** A store takes every put, but deletes only by its own replica's applied state.

**Fix.** A store whose packs exceed the limit refuses puts while that state is over 3 s old. A node whose applier is 10 s behind its log has a `waiting_reason`.

**Cost.** Meanwhile, new blobs have two copies.

**Tests.** tests/integration/store/test_lagging_store.py and `test_follower_that_lags_has_a_waiting_reason`.
