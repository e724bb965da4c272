# A worker with 256 slots exhausts its message budget

**Open.** Found by an independent model tester of the volunteer's program.

**How it showed.** It delivered 6 samples instead of 512.

**Cause.** The worker extends all leases whenever one needs it, and repeats unconfirmed reservations in each demand. The gateway's budget does not grow with the leases held.

**Fix to try.** Let the budget grow with the held leases, extend only those that need it, and keep one demand in flight.

**Expected failures.** `test_budget_covers_the_reservations_of_a_large_batch`.
