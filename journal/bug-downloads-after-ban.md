# A banned worker could finish a download

**Found by** a model's comparison of the documents: the threat model says that a banned worker gets nothing, and the page on weights allowed 11 s.

**Cause.** A token was checked only at the start of a request, and one request can cover a whole snapshot. So the download outlasted even those 11 s.

**Fix.** Gateways and `rollex relay` check the token of an open stream every second, and close the stream if it is refused. An upstream that does not answer closes none.

**Cost.** A task for each stream. If a relay is fetching with the banned worker's token, its other readers of that file repeat their request.

**A second cause.** A relay relied on its upstream's answer for 10 s. It now does so for 1 s, which costs the gateways one request, and the download one round trip, in each second.

**Failed attempt.** Checking every request made a relay as strict as a gateway. But a worker requests a snapshot's 1,024 pieces in turn. An independent model tester of gateways
measured 62 s instead of 3 s for 64 MB, with a round trip of 0.1 s to the upstream.

**What remains.** A gateway needs up to a second to learn of a ban, and an open stream is checked once a second. Without that delay, an outage of the ledger would stop all downloads.
Peers keep their links while their gateway is down. Stock nginx has no check during a response, so it finishes one that it authorized before the ban.

**Tests.** `test_ban_ends_a_stream_in_progress`, `test_relay_refuses_a_worker_two_seconds_after_its_ban` and the two expected failures after it.
