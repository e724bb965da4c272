# A leader behind a saturated link was replaced late, or never

**Found by** a model that followed up a lead: such a leader had been replaced only after 5 to 14 s.

**How it showed.** Real processes acknowledged about 160 samples a second. Then everything that the leader's machine sent was slowed, by `tc` or by proxies.

| The leader's link | Before the fix | After it |
|---|---|---|
| Delay rising to 1.3 s in 5 s | About 5 samples/s until the run ended at 45 s. `rollex status` reported no quorum | Full rate after 7 s |
| Delay rising to 2.5 s in 8 s | About 2 samples/s, likewise | Full rate after 8 s |
| 200 kbit/s to its peers | About 25 samples/s for the whole 30 s | Full rate after 8 s |
| 10 Mbit/s, shared with 4 or 8 bulk transfers | 90 or 60 samples/s | The same; the leader stays |

A follower with the first of these links, or with the last, cost next to nothing.

**Cause.** An election needs 1 s of silence. Heartbeats that are all late leave none, so only a sudden rise in the delay caused one. A new client gives a node 1 s to report its role,
and so found no leader.

**Fix.** Each node times the checksum calls that it already makes. A leader transfers if both peers are 0.25 s away for 2 s, and a follower reaches the other in half of that.
The transfer waits two round trips longer than others, since the successor's confirmation is late too. It backs off like every transfer for slowness.

**Rejected.** Followers that ignore a late leader. That changes elections, and would have no backoff if every leader is slow.

**Cost.** Two more status calls per round trip while a leader's links are slow. Elections after a crash or a pause are unchanged.

**Tests.** tests/integration/replica/test_delayed_links.py, and the last three in tests/unit/consensus/test_transfers.py.
