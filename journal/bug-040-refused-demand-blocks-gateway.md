# One key stopped every lease of a gateway process

**Found by** an independent model tester of the worker protocol.

**How it showed.** A client stopped reading, sent a demand for a future version and half-closed its socket. No other
worker of that gateway process got a lease for as long as the socket stayed open.

**Cause.** Two faults combined. A probe that the ledger refused left its demand at the front of the waiting list, which
probes only the front until something is served. The refusal closed the channel, which should have removed the demand, but
a transport that is already closing with unsent bytes never reports its end, and `Channel` did not abort such a one.

**Fix.** Each is closed separately. A refused demand, or one whose channel is closed, leaves its list at once; that covers the
admission, audit and probation lists. A flush that finds the transport closing aborts it, which also makes the idle timeout
and the limit of connections per key effective.

**Tests.** `test_refused_or_closed_demand_leaves_the_front_of_its_list` in tests/unit/gateway/test_demands.py, and
`test_half_closed_connection_with_unsent_bytes_ends` in test_channel.py beside it.
