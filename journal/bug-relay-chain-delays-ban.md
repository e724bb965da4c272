# Each relay in a chain served a banned worker for 10 s more

**Found by** an independent model tester of the promises.

**How it showed.** Two relays in a chain served a worker for 17.5 s after its ban, and one relay for 8.8 s.

**Cause.** A relay answered a downstream relay's access check from its cache. That relay then relied on the answer for another 10 s.

**Fix.** `rollex relay` and the nginx configuration pass every access check on to their upstream. The same chain refused the worker after 7.8 s.

**Cost.** A downstream relay's check always reaches a gateway. That is one request in 10 s for each worker and file, as with a single relay, whose [delay remains](bug-downloads-after-ban.md).

**Tests.** `test_relay_does_not_give_its_cached_answer_to_a_downstream_relay` in tests/integration/weights/test_relay.py, and
tests/reproductions/storage/relay_chain_serves_banned_worker.py.
