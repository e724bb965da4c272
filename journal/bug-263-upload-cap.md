# With an upload cap below the rate of generation, every sample was stale

**Found by** an independent model tester of the volunteer's program.

**How it showed.** The outbox grew to 808 samples, and none was trained on.

**Cause.** The outbox was limited by count and bytes, and not by what the cap can send within the version window.

**Fix.** The worker takes no lease while its unsent payloads need over half a step at the cap.

**Cost.** None.

**Tests.** `test_worker_takes_no_lease_that_its_upload_cap_would_make_stale`.
