# Workers stayed on a slow relay, and a relay on a hung upstream

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** A relay at 31 kB/s was never reported as failed. A relay whose upstream was stopped served
nothing, although its other upstream was healthy.

**Cause.** Each piece had a new 5 s allowance. In the relay, the worker disconnected and so cancelled the
call before the read timeout could demote the upstream.

**Fix.** The lag behind 250 kB/s accumulates over a grant, up to 5 s. A call that is cancelled after 2 s or
more demotes its upstream.

**Cost.** A worker whose own link is below 2 Mbit/s, or has a long round trip for small pieces, falls back to
the gateway sooner.

**Test.** `tests/unit/weights/test_slow_sources.py`.
