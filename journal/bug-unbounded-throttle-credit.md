# A throttled worker could save up losses

**Found by** an independent model tester of verification. It was a regression from the fix of bug 86.

**How it showed.** A worker that had been throttled once, and then lost one lease in seven for 1,500 deliveries, released 255 leases in a row without a pause.
One that had never been throttled released 14.

**Cause.** `throttle_credit` had no upper bound.

**Fix.** It is capped at what pays for one loss of each slot, which is all that the recovery uses.

**Test.** `test_throttled_worker_cannot_save_deliveries_for_many_losses`.
