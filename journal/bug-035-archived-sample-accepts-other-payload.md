# For an archived sample, another payload was acknowledged

**Found by** an independent model tester of the known limits.

**How it showed.** Once a sample was archived, its worker got `committed` for any commitment and `acknowledged` for another salt. Once the record
was reduced, it got that for another payload too. Nothing was stored.

**Cause.** The archiver dropped the commitment, and the reduction dropped the digest, so the gateway had nothing to compare.

**Fix.** Archived and reduced records keep the commitment's first 4 bytes, and the gateway compares them. A record that 0.5.0 archived has only
its digest to compare. Once that is gone too, a retry is refused as `stale`.

**Rejected.** Keeping all 32 bytes: a reduced record would be six times as large, and records are never deleted. A worker that searches 2^32
commitments for a collision gains only a reply about its own sample.

**Cost.** About 5 bytes for each record on disk.

**Test.** `test_retry_of_an_archived_sample_keeps_its_outcome` in tests/integration/gateway/test_sessions.py.
