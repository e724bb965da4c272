# A store that had caught up exceeded `disk_limit_mb` by a third

**Found by** an independent model tester of the first fix of [502](bug-502-lagging-store-blocks-versions.md), 5136413f, which caused it. No release had it.

**How it showed.** The limit is 400 MB, and one follower's applier is stopped for 305 s, with a 2 MB checkpoint at every step. It resumes, and the sample rate rises. That node reached 543 and 556 MB in two runs, and its peers 339.

**Cause.** From a lag of 100 s, the store kept every bulk blob for 300 s despite its revocation. The ledger did not count those.

**Fix.** Every bulk receipt is revocable again. A follower that skips to a snapshot sends its store the whole table, which had no revocations. It now lists them, so the store also deletes the blobs that it never saw live.
In the same case the node had 396 MB when it resumed and 325 MB 3 s later, and ended level with its peers at 339 MB.

**Test.** `test_store_that_has_caught_up_deletes_released_bulk_blobs` in tests/unit/store/test_inventory.py.

**Cost.** Each part of the whole table carries about 75 bytes for each blob that was revoked in the last 330 s.
