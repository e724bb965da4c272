# One address without a key took all of a gateway's descriptors

**Found by** an independent model tester of the core, with TLS.

**How it showed.** Connections that sent one byte each held 20,000 descriptors and 1.5 GB, and new workers could not connect.

**Cause.** The silent and the queued connections were bounded. A first byte took a connection out of both, into a table without a limit.

**Fix.** That table holds 8,192. A further connection closes the oldest of the address that has most, so one address displaces only its own.

**Cost.** Two dictionary updates for each connection.

**Test.** `test_address_with_most_anonymous_connections_loses_its_oldest`.
