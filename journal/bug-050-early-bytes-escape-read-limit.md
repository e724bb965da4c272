# Bytes sent with the upgrade request escaped the limit before `welcome`

**Found by** an independent model tester of the worker protocol.

**How it showed.** Connections that wrote the upgrade request and 200,000 bytes in one call stayed open, and each cost the
gateway 260 KB, with no invite.

**Cause.** The read limit was installed after the upgrade, and did not count what aiohttp had buffered by then. A request body
was a second way to the same buffer.

**Fix.** The buffered bytes count against the limit, and an upgrade request with a body is dropped. aiohttp has no public count,
so the code reads a private attribute, and counts 0 if a later release drops it; the test then fails.

**Rejected.** A limit from the start of each connection: downloads of weights share the port, and send any number of requests.

**Test.** `test_bytes_sent_with_the_upgrade_request_count_against_the_read_limit` in tests/unit/gateway/test_channel.py.
