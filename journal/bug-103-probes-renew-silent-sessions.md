# A worker that vanished while it waited kept its leases for 90 s

**Found by** an independent model tester of the worker protocol.

**How it showed.** A client held 24 leases, waited for more, and went silent with its socket open. The leases were
reopened after 93 s, not 30.

**Cause.** The gateway repeats a waiting demand by itself, and the ledger took each repetition as a heartbeat. The 30 s began
only when the gateway closed the idle connection.

**Fix.** `RequestLeases.is_heartbeat` is false for the gateway's own repetitions, and those do not renew the session. Its default
is true, so released logs replay unchanged without a rules version.

**Test.** `test_probes_do_not_keep_the_leases_of_a_silent_worker` in tests/unit/gateway/test_demands.py.
