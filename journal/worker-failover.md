# Telling a dead gateway from a ledger outage

## Problem

Nine in ten reveals must be acknowledged again within 3 s of a gateway's death or a quorum's return.
To a worker the two faults look alike, as requests that go unanswered, but they need opposite
reactions. It must leave a paused gateway at once. It must stay during an outage, because the network
bake-off measured 5.4 ms of gateway CPU per TLS handshake: 3,000 workers that hop once a second would
need 16 cores just when the quorum returns.

## Options

| Option | Why not |
|---|---|
| A timeout per request | Hops during every election and outage. |
| WebSocket pings at a fixed period | A period of 0.5 s is 80,000 pings a second from the whole registry, nearly all while nothing is at stake. |
| A standby connection to a second gateway | Doubles the gateways' sockets and TLS memory (53 KiB each in the bake-off). |
| Pings only while a request is over 0.2 s old | Chosen. |

The first three were rejected on these figures and not built. The gateway answers a ping itself and
says whether its ledger answers. An idle worker has one timer, the heartbeat.

- **Slow uplinks.** A ping queues behind reveals, so its timeout grows by their upload time at
  4 Mbit/s. Each timeout doubles the next, up to 32 times, with a half-life of a minute. That also
  damps hopping between overloaded gateways. A worker's own stall extends the deadline.
- **Resends.** A pong proves that everything sent before the ping has arrived. A request is repeated
  only if a gateway with a working ledger has had it for a second, so neither a slow upload nor an
  outage causes repeats. Every repeat starts from the commit, which is under 200 bytes.
- **Transient refusals.** One sample probes, and each acknowledgement releases eight more. Retrying
  each sample by itself would make the load grow with the length of the outage.

## Measurements

Three real ledger nodes, two gateways, and 300 one-slot workers on loopback without TLS, each
finishing a 16 KB sample about once a second. One run, on a machine at load 48 on 32 cores. A sample
is slow if more than 1 s passed from its finish to its acknowledgement.

| Fault | Longest wait of a sample | Last slow acknowledgement | Connections lost |
|---|---|---|---|
| SIGKILL of the gateway that had all workers | 1.00 s | none | 300 |
| SIGSTOP of one gateway | 1.87 s | 3.99 s after the fault | 139 |
| No quorum for 5 s | 5.29 s | 0.43 s after its return | 0 |
| No quorum for 20 s | 20.87 s | 0.83 s after its return | 300 |
| Both gateways down for 10 s | 13.72 s | 3.79 s after their processes were launched | 300 |

A worker notices a paused gateway only at its next request, so the slow samples are spread over the
following seconds. The commit detects the fault, and the reveal then goes to a healthy gateway.

## What remains

A gateway that alone is cut off from the ledger looks like a lost quorum. Workers therefore try
another gateway after 8 to 16 s of a reported outage, which is before their sessions time out, and then
at doubling intervals. That is the one reconnection per worker in the fourth row. Recovering from this
fault within 3 s needs the gateway to learn that its siblings do reach the ledger.

## Wrong first versions

- `Retry-After` from one gateway delayed the move to the next. It now binds only its sender.
- Any grant counted as the answer to the latest demand. With two demands in flight and the second
  reply lost, a slot would have idled until the next heartbeat. A short grant with no wait reason now
  leaves the demand unanswered.
- A worker closed a silent connection before it had another, pinged at a fixed rate, and repeated a
  request only after a second. gateway-overload.md has the failures and the present rules.
