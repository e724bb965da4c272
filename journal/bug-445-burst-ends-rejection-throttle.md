# A key whose samples were all rejected kept ending its own throttle

**Found by** the [search with and without a hostile key](liveness-search.md).

**How it showed.** A key with 64 slots delivered at once samples on which the scorer failed. It had 8,471 acknowledged in 20 steps, and its throttle level fell from 3 to 0 several times.
The cell's mean sample duration, speed and payload size fell to between 21 and 30% of those without it.

**Cause.** An acknowledgement counts as a delivery, which lowers the loss rate and pays the rejection debt. After each pause, a few hundred arrived before their rejections did.

**Fix.** While a throttled worker has a debt that its verified samples have not paid, its unverified ones count as leases. The same key has 2,605 acknowledged, and those means stay within 9%.

**Cost.** Such a worker waits for its checks before it gets further leases. Before its first throttle, a key can still fill the task limit while its rejections are pending.

**Test.** `test_only_verified_deliveries_end_the_throttle_for_rejections` in tests/unit/exchange/test_rejections.py.
