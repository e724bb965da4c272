# An overloaded gateway refused retries of expired samples as `unavailable`

**Found by** a model's run of [an overloaded gateway](bug-097-shrinking-steps-and-overloaded-gateway.md).

**How it showed.** A worker retried 200 expired samples at a gateway that ran for 5% of the time. After 120 s it had 1,254 `unavailable` refusals, and still held 67 samples.

**Cause.** Each retry read and decoded a whole archive page of 2,048 records. A connection's reads run in turn, so most requests timed out while they waited, and were sent again.

**Fix.** One read answers all requests of the connection that wait for that page. All 200 were then refused as `stale` within 4 s, and none as `unavailable`.
Connections do not share reads, and the overload of bug 97 has another cause.

**Cost.** None measured.

**Tests.** `test_waiting_retries_share_the_read_of_their_archive_page` and `test_each_archive_page_takes_one_interval`.
