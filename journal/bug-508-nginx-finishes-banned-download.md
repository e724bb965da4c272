# nginx finishes a banned worker's download

**Open.** Found by a model reader of the manual's limits. It is a remainder of [an earlier bug](bug-downloads-after-ban.md).

**How it showed.** With the shipped configuration, a download of 4 s and access answers that last 1 s, a worker that was banned after its first bytes got the whole file.

**Cause.** `auth_request` runs once for each request, and one request can cover a whole snapshot. `rollex relay` checks open streams.

**Not fixed.** Two rules were considered, and neither was built. The gateway could refuse nginx a range of more than one piece, which is all that a worker asks of a relay. But a dishonest worker can open all pieces at once before its ban, and a `rollex relay` behind nginx may ask for other ranges. nginx's `slice` splits a request into subrequests, which skip the access phase. The worker gets only a file that it was allowed to download when it asked.

**Expected failure.** `tests/unit/weights/test_delivery_gaps.py`.
