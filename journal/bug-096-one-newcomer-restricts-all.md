# One reclaimed lease restricted every new machine

**Found by** a model's review of the project's records.

**How it showed.** In the closed loop of tests/unit/exchange/test_fair_shares.py, one new machine with eight slots slept, and two of its leases were reclaimed.
Eight honest machines that joined 10 s later delivered 23 samples in their first two lease durations, against 91 without it.

**Cause.** New keys are free, so a restriction of the hoarder's own account stops no flood. Any reclaimed lease of a worker on probation therefore
stopped all of them from borrowing for 64 periods.

**Fix.** Reclaimed leases add to a common debt, which is paid at one period per period. The number of leases that newcomers may hold anyway adds 64 periods,
and one account adds no more than that. All newcomers are restricted only while the debt exceeds 64 periods. The eight machines now deliver 83.

**Rejected.** Exempting a key after its first passed audit, which would price a hoard at one sample instead of twenty.

**Cost.** Before the common restriction begins, one more account can hoard once. In the long run a full hoard is still possible only once in 64 periods.
Honest goodput under the test's floods is unchanged. A flood of several keys still slows the start of honest newcomers, by about three lease durations in that loop.

**Tests.** `test_reclaimed_leases_restrict_other_newcomers_only_beyond_one_account_s_debt` and `test_one_new_key_at_a_time_can_hoard_only_once_in_64_periods`.
