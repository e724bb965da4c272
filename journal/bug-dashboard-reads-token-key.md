# The dashboard's secret read the private references and the key of download tokens

**Found by** an independent model tester of the operator's commands, from an earlier tester's lead.

**How it showed.** With only a dashboard host's credentials, `GetRun` gave the digest of the private references and `gateway_key`. A token made from that key
still downloaded weights after the procedure for a compromised host.

**Cause.** The replica filtered the run only for gateways.

**Fix.** It filters it for every limited role. Only gateways get the key, and the dashboard gets the prompts in place of the references.

**Left.** A thief who read the key under 0.5.0 keeps it until `run new`.

**Test.** tests/integration/cluster/test_run_views.py.
