# One WebSocket per worker, and a standing demand

## Problem

A sample takes three exchanges (lease, commit, reveal), and a worker must hear of a new version at
once. The earlier bake-off measured aiohttp at 7,600 requests a second per core for 12 KB, 4,900 with
TLS; Granian at 11,300 and 8,700; and an Ed25519 verification at 73 µs.

## Options

| Option | Gateway cost per sample | Version notice |
|---|---|---|
| Signed HTTP requests on aiohttp | 3 × (130 + 73) = 610 µs, from the figures above | A second, long-polling connection |
| The same on Granian | About 400 µs, likewise | The same |
| One authenticated WebSocket on aiohttp | 300 µs measured: 2.35 cores at 7,800 samples a second, with batching, hashing and both ledger clients | Pushed |

Only the third was built. It passes through `CONNECT` proxies, needs one socket per worker, and
verifies one signature per sample: the commitment's, which is the evidence for a ban.

## Demand instead of lease requests

A lease request is not idempotent. If the reply is lost, the ledger thinks that the worker holds a
lease which the worker never saw, and heartbeats keep it alive until it ages out. My first design
gave each request a sequence number and stored the last reply.

Sample IDs increase, which allows something simpler. A worker says "I want n leases after ID x". The
ledger counts the session's leases above x toward n and sends them again. A repeat is harmless, a
lost grant is repaired by the next message, and the same message is the heartbeat.

When admission is closed, 40,000 workers that poll each second would be 40,000 log operations a
second for nothing. So the gateway keeps unmet demands in a queue and probes only its front, every
50 ms, doubling the probe count while all are served.

## What went wrong

The first gateway did not read the socket while the ledger attached a session. During a quorum
outage pings went unanswered, so every connecting worker would have judged the gateway dead and moved
on, queueing one more attach each time. It now answers pings in that phase.

## A gateway that is cut off alone

To a worker, a gateway that has lost only its own route to the ledger looks like a quorum outage. In an
outage the worker should stay, since 40,000 TLS handshakes at 5.4 ms each are 216 CPU-seconds. So it
waited 10 to 18 s before it moved, against a recovery target of 3 s. Asking the ledger nodes does not
separate the cases when none answers. Asking the other gateways does: after a stall of 1.4 s a gateway
polls them, and if two polls in a row find one that the ledger has just answered, it refuses its
connections. Two polls, because at the end of a real outage one gateway is always answered first.

That test also fired when the leader was only saturated. With 40,000 workers, commands queued for over
1.4 s while some other gateway process had just been answered, so processes threw out 800 workers at a
time, whose attachments added to the queue. The median acknowledgement took up to 15 s and a quarter of
the fleet was offline after 110 s. A gateway now also asks the ledger nodes for their status, and keeps
its workers if a leader answers within 0.3 s. The next run, with the leader still at 100% (and with
fewer TLS handshakes per version), had 29 reconnections in 130 s.

## CPU time per sample

One 15 s profile of a load process of `rollex bench saturate`, on an 8-core virtual machine, was flat: 21% in the event
loop and its reads, 14% in WebSocket writes, 10% in hashing and signing, and 7% in the watchdog. I changed nothing, since
a volunteer spends about 250 µs on a sample that takes seconds to generate.
