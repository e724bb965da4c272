# An outage of the Hub ended a worker whose cache was partial or outdated

**Found by** an independent model tester of the clients, with a mock Hub that answered 503 for 30 s.

**How it showed.** With only config.json cached, the worker exited with 2. With an earlier commit cached, it failed its self-test and exited with 3.
Its service restarts neither.

**Cause.** The fix for [a hung Hub](bug-hung-hub.md) used any cached snapshot, and its faults then counted as permanent.

**Fix.** The policy keeps the outage that made it use the cache. If those files do not load, or do not give the run's fingerprint, a worker or
verifier reports the outage instead.

**Cost.** A machine with the wrong library versions learns so only once the Hub answers.

**Tests.** `test_only_a_usable_cache_replaces_the_hub` in tests/integration/worker/test_hub_outage.py, and tests/reproductions/worker/unusable_hub_cache_ends_worker.py.
