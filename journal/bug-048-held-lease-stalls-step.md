# At `max_lag = 0`, one held lease stalled each step for two minutes

**Found by** an independent model tester of the known limits.

**How it showed.** With a fixed batch of 32, a key took one lease in each step and sent only heartbeats. Steps of 2 s took 121 s.

**Cause.** Such a step needs every admitted task. A lease within its account's share was never reclaimed, and became overdue only after two minutes.

**Fix.** At `max_lag = 0`, a step that lacks samples reclaims a lease after eight times a lease's mean duration, and at least 3 s. Only an idle worker
that has delivered and is reliable triggers that. The holder is not told to stop, and still wins if it reveals first.

**Cost.** An honest lease that takes that long is generated twice, and counts toward its worker's throttling.

**Test.** `test_lease_that_blocks_a_synchronous_step_is_reopened_within_seconds` in tests/unit/exchange/test_uncooperative_holders.py.
