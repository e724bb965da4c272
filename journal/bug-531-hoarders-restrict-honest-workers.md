# A hoarder's restriction also limits honest workers

**Open.** Found by a model developer, in [a comparison of `exhaustion` with 0.7.0](cost-of-fixes.md#after-that-fix).

**How it showed.** Of 992 honest machines, two with 16 slots waited as `throttled` for 140 to 581 slot-seconds together. On 0.7.0, all honest machines together waited for at most 12 in four runs, and for 411 in a fifth. So 0.7.0 has it too, but less often. No sample is lost.

**Cause.** Once a borrowed lease is reclaimed, its account may hold only two leases for each worker beyond its recent deliveries, for 64 periods. Once several new keys have had leases reclaimed, that holds for every newcomer.
One of the two machines shares its account with a hoarder, and waited in two of three runs. The other is a newcomer, and waited in all three. Up to four machines with two slots, mostly in hoarders' accounts, lost at most 4 slot-seconds each.

**No fix was built.** The rule is that of 0.7.0. It covers the account and all newcomers because keys are free: a hoarder would otherwise start again with each new key ([fair shares](fair-shares.md)).

**Expected failure.** `test_newcomer_fills_its_slots_with_idle_capacity_after_other_keys_have_hoarded`.
