# Gateways held the dashboard's token, and relay tokens travelled in clear

**Found by** an independent model tester of the documented caveats.

**How it showed.** A gateway's `admin-token` opened the dashboard's bans and overview. A download token that crossed a proxy to a relay could be replayed.

**Cause.** One token served the admin ports and the dashboard. A relay URL could be `http://` anywhere, as in the example.

**Fix.** Hosts other than the ledger's and the dashboard's get a token that is derived from `admin-token`, and opens only admin ports. `rollex health` sends that one. Those ports still accept the full token, so Prometheus keeps working.
A relay URL with `http://` off loopback needs `allow_plain_http`.

**Rejected.** A new token for the dashboard would have changed every operator's sign-in.

**Cost.** An existing cluster must replace `admin-token` and rotate to gain from it. One with plain relays must add the key.

**Tests.** The tests of tokens and relays in tests/unit/cluster/test_provisioning.py.
