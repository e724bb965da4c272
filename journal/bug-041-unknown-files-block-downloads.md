# With a store down, one worker kept new workers from downloading

**Found by** an independent model tester of the worker protocol.

**How it showed.** One client kept 48 requests for made-up digests going. A new worker got 503 for every file that the gateway had not cached.

**Cause.** All workers shared 16 pending fetches of indexes, and with a store down the read of an absent blob holds one for 30 s. Only the newest delta was exempt.

**Fix.** A gateway exempts every file that the run or its manifest lists. Of the 16, one worker may begin 4; the count lasts until the fetch ends, so
disconnecting frees nothing. Relays use the same cache, and get that limit.

**Rejected.** Refusing unlisted files: a worker's manifest may be older or newer than that of the gateway that a relay asks.

**Relays.** A relay has no manifest, so four keys could still fill its 16 fetches. Its token check now also asks whether the run lists the file
(`access?listed`), and it exempts those that are. Without the parameter the body stays empty, as relays of 0.5.0 require.

**Test.** tests/unit/gateway/test_unknown_files.py and tests/integration/weights/test_relay_limits.py.
