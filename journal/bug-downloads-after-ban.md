# A banned worker could finish a download

**Found by** a model's comparison of the documents: the threat model says that a banned worker gets nothing, and the page on weights allowed 11 s.

**Cause.** A token was checked only at the start of a request, and one request can cover a whole snapshot. So the download outlasted even those 11 s.

**Fix.** Gateways and `rollex relay` check the token of an open stream every second, and close the stream if it is refused. An upstream that does not answer closes none.

**Cost.** A task for each stream. If a relay is fetching with the banned worker's token, its other readers of that file repeat their request.

**Still open.** A gateway needs up to a second to learn of a ban, and a relay relies on an answer for 10 s. Peers keep their links while their gateway is down, and
nginx does not check an open stream. Without any delay, every chunk would need the ledger, and its outage would stop all downloads.

**Two failed attempts,** both undone after the finds of an independent model tester of gateways:

| A relay relies on an answer for | A 64 MB snapshot, with 0.1 s to the upstream | Gateway CPU time for one delta of 3,000 readers behind nginx |
|---|---|---|
| 10 s | 3 s | 1 to 1.4 s |
| No time | 67 s, since its 1,024 pieces are requested in turn | 15 to 22 s, and thousands of requests took over 5 s |
| 1 s | 2 s | 10 s, and 1,700 requests took over 5 s |

Probably a loaded relay serves a reader's requests over a second apart, so that each needs a check again. Workers leave a relay that takes over 5 s, which is worse than the bug.
Not tried: a long poll with which `rollex relay` learns of bans. nginx could not use it.

**Tests.** `test_ban_ends_a_stream_in_progress` in `tests/integration/weights/test_relay.py`, and `test_relay_refuses_a_banned_worker_once_its_last_answer_expires`.
