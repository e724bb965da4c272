# A gateway's 24th process took the public port

**Found by** an independent model tester of first use.

**How it showed.** Process 23 got the admin port 7443, failed to listen and was restarted without end.

**Cause.** The admin port was `admin.gateway_port` plus the index.

**Fix.** The count skips `gateway.port` and `dashboard.port`. Refusing the overlap would have made the defaults fail at the recommended size.

**Cost.** From process 23 on, each admin port is one higher.

**Tests.** `test_admin_ports_of_a_gateway_avoid_the_public_ports` in tests/unit/cluster/test_config.py.
