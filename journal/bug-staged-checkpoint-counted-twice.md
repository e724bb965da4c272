# A slow checkpoint upload stopped leases

**Found by** a model that read the code, as a lead.

**How it showed.** Under a limit of 200 MB, the upload of a 70 MB checkpoint over a slow link stopped leases for 14 s. Over a fast link, they never stopped.

**Cause.** After 30 s, an upload's finished parts are staged, which pins them. They then counted as used, on top of [the space reserved for them](bug-no-space-for-next-checkpoint.md).

**Fix.** Admission and retention ignore the blobs that only uploads pin, up to the expected size of the next checkpoint. That amount is stored in `reserved_staged_bytes`
when a staging or a publication changes it, because admission runs for every lease. A checkpoint counts in full from its commit, even if its staging has not ended.

**Cost.** One more field in the state. Any staged upload gets the allowance, as it would if it were too fast to be staged.

**Tests.** `test_staged_checkpoint_takes_its_reserve_until_the_upload_ends`, `test_staged_checkpoint_evicts_no_retained_payload`, and tests/reproductions/storage/slow_checkpoint_stops_leases.py.
