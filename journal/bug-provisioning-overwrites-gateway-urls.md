# `cell add` and `ledger replace` overwrote a host's `gateway.urls`

**Found by** an independent model tester of the operator's tools.

**How it showed.** A URL that was added to a gateway's file in `fleet/hosts/` was gone after either command, or after `host add` for that host. The
documented `scp -rp` of a host's directory also created `/etc/rollex/HOST` if `/etc/rollex` existed, so a second copy changed nothing.

**Cause.** The commands wrote the operator's whole list of cells, which includes their gateway URLs, to every file.

**Fix.** A host's file keeps the URLs of the cells that it lists. It takes the operator's only when the host first becomes a gateway or a ledger node, since no other role
uses them. The guide copies with `rsync`, as it does for credentials.

**Cost.** These commands no longer spread a URL that was added only to the operator's file. The guide already says to add it on each gateway.

**Test.** `test_edited_gateway_urls_of_a_host_survive_every_provisioning_command` in tests/unit/cluster/test_provisioning.py. The test before it expected the overwrite
for a host that only became a learner. That host now also becomes a gateway, with the same assertions.
