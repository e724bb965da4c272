# Workers stayed on a slow relay, and a relay on a hung upstream

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** A relay at 31 kB/s was never reported as failed. A relay whose upstream was stopped served
nothing, although its other upstream was healthy.

**Cause.** Each piece had a new 5 s allowance. In the relay, the worker disconnected and so cancelled the
call before the read timeout could demote the upstream.

**Fix of the upstream.** A call that is cancelled after 2 s or more demotes its upstream.

**Failed attempt for the relay.** It accumulated the lag behind 250 kB/s over a grant. An independent model tester of the worker showed that
it blamed a fast relay for the worker's own link: with links of 1 Mbit/s and a capped gateway, five of six workers fell beyond `max_lag`, and none in 0.5.0.
It was undone.

**Fix of the relay.** Once a relay is 5 s behind 250 kB/s, the worker fetches pieces from the gateway for about a second. The relay has failed only if the
gateway is four times as fast. A slow link limits both alike, and a busy gateway loses the comparison, so neither moves a worker off a healthy relay.

**Cost.** A worker that gets under 2 Mbit/s from a relay uses the gateway's egress without a grant for about one second a minute.

**Test.** `tests/unit/weights/test_slow_sources.py`, and `tests/reproductions/worker/slow_links_lose_the_relay.py`.
