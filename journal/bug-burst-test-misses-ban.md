# The test of a burst of forgeries failed now and then

**Found by** a run of the full suite. It then failed in 2 of 18 runs on three busy cores.

**How it showed.** `test_burst_of_forgeries_stops_at_the_first_draw` raised "Cannot write to closing transport".

**Cause.** The test's own client, not rollex. A gateway sends a banned worker a refusal and closes the connection. If that happened
while `RawWorker` slept between two demands, its next write failed before it had read the refusal.

**Fix.** After a failed write, `RawWorker` reads the remaining messages, and raises the refusal if there is one. The test is unchanged,
so a connection that closes without a refusal still fails it.

**Test.** `test_ban_between_two_requests_is_the_reply_to_the_second` in tests/integration/promises/test_bans.py.
