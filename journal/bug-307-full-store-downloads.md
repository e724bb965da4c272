# A full store downloaded its missing blobs without end

**Found by** an independent model tester of the ledger.

**How it showed.** With idle workers, the healthy stores sent 1,786 MB in 30 s for 244 MB of missing blobs. Status did not say that the disk was full.

**Cause.** Repair discarded what it could not write, and scheduled it again after 0.5 s.

**Fix.** It keeps those blobs and retries the write each second, so the existing limit of 32 MiB of unwritten blobs stops the downloads. A backoff would still fetch a chunk for each probe. A failed repair write now counts as a full disk.

**Tests.** The second of tests/integration/store/test_repairs.py.
