# Token checks circulate between relays that list each other

**Found by** an independent model tester of the clients.

**How it showed.** Two relays each had the gateway and the other relay as upstreams. After a refused token, 279 of 580 valid requests took over 5 s,
and 278 before the [fix for chains](bug-relay-chain-delays-ban.md). In plain chains, none of 2,900 did. Each was one run.

**Cause.** A relay takes a refusal for a failure of that upstream, and from then on asks the next one first. A request has no hop count.

**Fix.** Treating status 403 as final would leave the loop during a gateway's outage, and a gateway of another cell refuses valid tokens. So each relay adds a random
name to the `Via` header and refuses a request that has it. A refusal by status 403 or 404 no longer demotes an upstream, so it cannot make two relays prefer each other.
The cycle has status 508, which does not replace an earlier upstream's refusal. With 502, a banned worker got 503 and kept its open streams.
Only rollex's own entries are forwarded, at most 32, so a client cannot make the header too long for an upstream.

**Test.** `test_refused_token_is_checked_a_bounded_number_of_times` in tests/integration/weights/test_relay.py.
