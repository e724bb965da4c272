# A banned worker could finish a download

**Found by** a model's comparison of the documents: the threat model says that a banned worker gets nothing, and the page on weights allowed 11 s.

**Cause.** A token was checked only at the start of a request, and one request can cover a whole snapshot. So the download outlasted even those 11 s.

**Fix.** Gateways and `rollex relay` check the token of an open stream every second, and close the stream if it is refused. An upstream that does not answer closes none.

**Cost.** A task for each stream. If a relay is fetching with the banned worker's token, its other readers of that file repeat their request.

**A second cause.** A relay relied on its upstream's answer for 10 s. `rollex relay` and the nginx configuration no longer store answers, so they refuse a request whenever the gateway would.
The cost is one check for each piece instead of one for each file: 32 requests to the gateways for each delta that a relay serves in full, and as many round trips in that download.

**What remains.** A gateway needs up to a second to learn of a ban, and an open stream is checked once a second. Without that delay, an outage of the ledger would stop all downloads.
Peers keep their links while their gateway is down. Stock nginx has no check during a response, so it finishes one that it authorized before the ban.

**Tests.** `test_ban_ends_a_stream_in_progress` and `test_relay_refuses_a_worker_as_soon_as_it_is_banned`, which runs both kinds of relay as processes.
