# With the operator's own CA, the documented rolling restart never proceeded

**Found by** an independent model tester of recovery.

**How it showed.** `until rollex health ledger` never ended on a healthy node: its certificate was not valid for 127.0.0.1.

**Cause.** The command connects to loopback, which only generated certificates name.

**Fix.** On loopback it expects a name from the host's own certificate.

**Rejected.** Not checking the name on loopback: the request carries the admin token, and the operator's CA may issue certificates to others.

**Test.** `test_health_check_on_loopback_expects_the_name_of_its_own_host` in tests/unit/cluster/test_own_authority.py.
