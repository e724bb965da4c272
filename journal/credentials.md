# Credentials

## Problem

Internal and admin ports must refuse anyone without credentials, volunteers must be able to trust a
gateway without a public CA, and setting that up must be one command. Nothing here was decided by
measurement, apart from the last figure.

## Decisions

**A shared secret over server-authenticated TLS, not client certificates.** The same check then runs
on loopback without TLS, so tests and the demo exercise it; and an operator's own CA only has to issue
ordinary server certificates.

**One secret per role, derived from the cluster's.** Until 0.4.0 a gateway, which faces the Internet, could
send any command. A role's secret is now an HMAC of its name under the cluster secret, so ledger hosts
and one-machine clusters need no new file. Signed grants per host would allow revoking one host, but
the only existing root of trust was the signing key, which 0.4.0 had copied to every gateway.

**The ledger signs manifests, not the gateway.** Workers load whatever weights and problems a signed
manifest names, so that key is worth more than the gateway's access to the ledger. The leader signs
its reply to a gateway's `GetRun`. The operator's key, which is in every invite, stays on the operator's
machine and only delegates. If instead each manifest key signed its successor, a stolen ledger host could fork
the chain and keep the workers.

Stores serve any blob to whoever knows its digest, because gateways must read archive pages. So the
gateway's view of the run omits the digests of private references. Stores check only a CRC on writes,
so a gateway could have replaced any blob; they now hash a gateway's blob if its digest is already stored.

**Rotation has two steps, and no restarts.** With one secret per client it takes three: servers accept,
clients switch, servers forget. A client instead proves all of its secrets, so hosts can be updated in any
order. Restarting the learner would stop training, so processes reread the files, and servers close the
connections of a retired secret. A TLS context is swapped in OpenSSL's server-name callback; loading new files
into the live context would break it whenever the key and the certificate are copied at different moments.

**The signing key and the CA are replaced together, and the old key signs the new pair.** Three events
need it: the CA expires; a host's TLS key leaks, and no worker checks a revocation list; or the operator's
own keys leak, as 0.4.0 invited by copying the signing key to every gateway. Most of 40,000 machines are
offline at any time, and invites circulate for months, so the hard case is a worker that missed everything.

| Option for that worker | Outcome |
|---|---|
| Announce the new CA, and wait before using it | Loses whoever was offline for the whole wait, and prolongs a leak by it |
| Cross-sign the new CA with the old | Ends when the old CA expires, and needs the key of an operator's own CA |
| Sign the CA in each delegation | A worker with a new invite has seen no generation yet, so a replayed delegation brings back a leaked CA |
| An offline recovery key in the invite | The only one that survives a leak completely, but no released invite has one |
| After a certificate error, read the gateway's first frame unauthenticated, and follow its signed successions | Chosen. The worker sends no frame on that connection, and reconnects with verification. A new invite has a new key, so no old succession applies to it |

Only the newest key that a worker knows may name a successor. A thief can therefore fork the chain only
for workers that have not seen the real successor, and whose traffic it intercepts. Generations are kept
for each operator key: with one counter, the old key could sign a huge `min_generation` and lock out the new.

A CA takes three steps where a secret takes two, because a server presents one certificate. Clients
had kept their first CA for the life of the process, and OpenSSL cannot remove one from a context. Event loops
call `wrap_bio` for each connection, so a subclass that forwards that call serves every client.

Gateways had derived the key of download tokens from the signing key. Deriving it from their secret would
invalidate tokens in the middle of a rotation, so it comes from the run's secret.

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
