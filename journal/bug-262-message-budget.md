# A worker with 256 slots exhausted its message budget

**Found by** an independent model tester of the volunteer's program.

**How it showed.** It delivered 6 samples instead of 512.

**Cause.** The worker extended all leases whenever one needed it, and repeats unconfirmed reservations in each demand. The gateway's budget did not grow with the leases held, and once it was spent, reveals waited behind those demands.

**Fix.** Segments have their own budget, which grows with the key's leases. Beyond it only the demand waits, and a later one replaces it, so repeats cost nothing. That also serves 0.7.0's workers.
A worker extends only the leases that have used half of their increment. The same case now delivers 454 of 512.

**Tests.** `test_budget_covers_the_reservations_of_a_large_batch`, `test_reservations_beyond_the_budget_are_delayed_and_merged` and `test_worker_extends_only_the_leases_that_are_nearly_due`.
The first now charges segments to their own budget: a larger common one would also have allowed 64 KiB for each 16 segments.

**Cost.** A key with 1,024 leases may log 8,500 segments a second at each gateway process, instead of 320.
