# Credentials

## Problem

Internal and admin ports must refuse anyone without credentials, volunteers must be able to trust a
gateway without a public CA, and setting that up must be one command. Nothing here was decided by
measurement, apart from the last figure.

## Decisions

**A shared secret over server-authenticated TLS, not client certificates.** The same check then runs
on loopback without TLS, so tests and the demo exercise it; and an operator's own CA only has to issue
ordinary server certificates. The weakness is that the secret has no roles: a gateway, which faces the
Internet, could send any ledger command. Closing that needs a secret per role and a table of allowed
commands in the replica. It is not done, and docs/operations.md says so.

**A separate admin token.** Prometheus and a browser hold it, and neither should be able to ban a
worker. The dashboard link carries it in the URL's fragment, which is sent to no server, and the page
sends it as a header. A cookie would have been shared with every other port of the host.

**The CA travels in the invite.** The invite grows by about 500 characters, but needs no second
channel, and certificates can be issued to new gateways later. Pinning one gateway's certificate
would have been shorter, and would have invalidated every invite at each renewal. Keys are P-256
because browsers do not accept Ed25519 certificates. Certificates are backdated by a year, because a
volunteer's clock may be wrong by months.

**An imported account's invite is a keyed hash of its name.** Random tokens would have to be stored,
or would change at each import. With derived ones the import is repeatable and the ledger still holds
only hashes. The cost: a revoked import invite cannot be derived anew, so the account needs
`rollex invite create --account`. Importing 40,000 accounts took 3.1 s on a busy machine.
