# Token checks circulate between relays that list each other

**Found by** an independent model tester of the clients.

**How it showed.** Two relays each had the gateway and the other relay as upstreams. After a refused token, 279 of 580 valid requests took over 5 s,
and 278 before the [fix for chains](bug-relay-chain-delays-ban.md). In plain chains, none of 2,900 did. Each was one run.

**Cause.** A relay takes a refusal for a failure of that upstream, and from then on asks the next one first. A request has no hop count.

**Still open.** No fix was tried, for lack of time. Treating status 403 as final would leave the loop during a gateway's outage; a `Via` header would end both.
docs/weights.md forbids cycles.

**Test.** `test_refused_token_is_checked_a_bounded_number_of_times` in tests/integration/weights/test_relay.py is expected to fail with a cycle.
