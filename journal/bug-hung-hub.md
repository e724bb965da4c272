# A Hub that hung stopped workers and verifiers whose model files were cached

**Found by** an independent model tester of the clients, with a mock Hub that accepted connections and never answered.

**How it showed.** After an engine or a verifier's process was killed, no version followed in 90 s. The worker's status said `generating`.

**Cause.** Each child process calls `snapshot_download`, whose first request has no timeout, and precedes any look at the cache.

**Fix.** The policy makes that request itself first, with a timeout of 10 s if the files are cached and 60 s otherwise. After a timeout or another
transient error, a proxy's included, it uses the cache, or reports an outage.

**Rejected.** Always preferring the cache: a machine would keep old files after the branch has moved, and be refused. A timeout on the whole download would do the same on a slow link.

**Cost.** One more request for each process, and 10 s for each start while the Hub hangs. A hang that begins between the two requests still lasts until the process's startup timeout of 300 s.

**Test.** `test_hub_that_never_answers_is_an_outage` in `tests/integration/worker/test_hub_outage.py`.
