# A banned worker could finish a download

**Found by** a model's comparison of the documents: the threat model says that a banned worker gets nothing, and the page on weights allowed 11 s.

**Cause.** A token was checked only at the start of a request, and one request can cover a whole snapshot. So the download outlasted even those 11 s.

**Fix.** Gateways and `rollex relay` check the token of an open stream every second, and close the stream if it is refused. An upstream that does not answer closes none.

**Cost.** A task for each stream. If a relay is fetching with the banned worker's token, its other readers of that file repeat their request.

**Still open.** A gateway needs up to a second to learn of a ban, and a relay relies on an answer for 10 s. Peers keep their links while their gateway is down, and
nginx does not check an open stream. Without those delays, every chunk would need the ledger, and its outage would stop all downloads.

**Tests.** `test_ban_ends_a_stream_in_progress` in `tests/integration/weights/test_relay.py`, and the expected failure after it.
