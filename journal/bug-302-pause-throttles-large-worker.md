# One pause throttled a large worker

**Found by** an independent model tester of the volunteer's program.

**How it showed.** After 1,115 deliveries, one pause returned 128 leases and the worker was throttled.

**Cause.** The loss rate was averaged over at most 64 slots, so that declaring slots would not slow detection. The 75th loss in a row passed a quarter.

**Fix.** Above 64, the average covers the leases that the worker holds, up to a third of its deliveries.

**Rejected.** Charging one message at most 64 losses. A withholder would return its failures in batches.

**Cost.** A worker that has earned and returned many leases once is then slower to be caught withholding, in proportion to its deliveries.

**Tests.** `test_one_pause_of_a_large_worker_is_weighed_against_its_deliveries`.
