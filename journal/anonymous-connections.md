# Connections without credentials

**Problem.** A gateway sheds workers when its event loop lags. Anyone could cause that lag: new connections wait in a fair queue, but an open one was served at full speed, without a key or a token.

**Options.**

| Design | Why not, or result |
|---|---|
| Close a connection after a request without a token | Not built. A worker's request for its public address must stay open to keep its router's mapping, and a relay's connections carry valid and invalid tokens. It also misses WebSocket pings before `hello`, which proved worse |
| A fixed amount of work per connection, then close | Not built. A client can open thousands of connections slowly and spend all their allowances at once |
| Delay each response to a request without a token | Not built. It misses pings, request bodies and headers that arrive a byte at a time |
| **Below TLS, read an anonymous connection one slice per turn of the queue of new connections** | Chosen. One rule covers whatever the bytes mean, and the wrapper is removed at authentication, so workers' reads cost nothing more |

**Measurement.** 150 workers at 30 samples/s and one gateway process, on three shared cores with the attacking client, for 30 s from one address. One run each, with
the client loop of tests/reproductions/storage/one_client_gets_workers_disconnected.py.

| Client | 0.6.0: fewest workers; lowest rate in 5 s | With the limit |
|---|---|---|
| Pipelined access checks on 2,000 connections | 150; 9 samples/s | 150; 30 |
| Pings on 6,000 WebSockets | 0; 0 | 150; 30 |

**The allowance.** A handshake is read at once, within 4 KiB. That allowance first expired after 5 s, but a client opens thousands of connections in that time.
With 8,000 WebSockets from 2,000 addresses that each sent 560 pings at the same moment, the event loop lagged by 1.67 s and the gateway kept 75 of 150 workers.
All unspent allowances together now hold 32 KiB, and all 150 stayed, with and without TLS (one run each).

**Probes.** A gateway's probes of another waited in the same queue, and one that times out ends the isolation, just when the isolated gateway's workers fill that queue.
They now carry a token that is derived from the gateways' key.

**Limits.** A client behind the same address as honest workers delays their handshakes, and so does one with hundreds of addresses: with 500, a slow handshake took 21 s instead of 4,
and `rollex doctor` timed out. Beyond 4,096 waiting connections, a handshake may be dropped and is repeated. A volunteer with a valid token is limited by its download and message budgets, not by this queue.

**Tests.** tests/integration/gateway/test_anonymous_connections.py withholds the turns, so it assumes no speed. With `RUN_OVERLOAD_TEST=1`, test_gateway_overload.py runs the floods. The flood of pings detects a missing limit only on slow cores.
So the first file also sends pings before `hello`: with the limit removed at the upgrade, its four cases got 74 to 80 pongs, where at most 8 or 40 are allowed.
