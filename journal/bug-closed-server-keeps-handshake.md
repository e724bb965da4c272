# A closed RPC server kept a connection that was in its TLS handshake

**Found by** an independent model tester of the operator's tools.

**How it showed.** About one restore in 20 never got a quorum. A peer of the restored node stayed `recovering` until it was restarted.

**Cause.** A restored node first runs a server that answers only status requests, and then replaces it on the same port. `RpcServer.close` aborted the connections that
it knew of, and with TLS it learns of one only after the handshake. That connection then stayed open, answered pings and dropped every Raft message.

**Fix.** A closed server aborts each connection whose handshake completes later. The same applied to a replica that becomes `diverged`.
The blob store, gateway, relay and monitoring servers close only when their process exits.

**Cost.** None.

**Tests.** `test_closed_server_drops_a_connection_that_was_in_its_tls_handshake`, and tests/reproductions/operator/restore_hangs_on_slow_handshake.py.
