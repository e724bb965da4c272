# nginx finishes a banned worker's download

**Open.** Found by a model reader of the manual's limits. It is a remainder of [an earlier bug](bug-downloads-after-ban.md).

**How it showed.** With the shipped configuration, a download of 4 s and access answers that last 1 s, a worker that was banned after its first bytes got the whole file.

**Cause.** `auth_request` runs once for each request, and one request can cover a whole snapshot. `rollex relay` checks open streams.

**Not fixed.** It would need a limit on the range of one request, which would refuse the requests of deployed workers. It was not tried.

**Expected failure.** `tests/unit/weights/test_delivery_gaps.py`.
