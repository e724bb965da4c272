# Evening the gateways' load

## Problem

A worker stayed wherever its last failover had left it. In `beacon-faults` one gateway had all 3,000 workers long after
the other had restarted, and those publications delayed 37 and 47 acknowledgements beyond 50 ms, against at most 12
before. A gateway with a new URL got only the workers of new invites.

## Options

| Option | Why not |
|---|---|
| Gateways compare their counts and refuse the excess | It would move released workers too. But a worker loses its connection before it has another, and processes that act on the same old counts can oscillate |
| A maximum age for connections | Every worker pays for handshakes all the time, even when the load is even |
| Each worker returns to the first gateway of its own random ranking | Chosen |

I built only the third. It needs no load figures, and cannot oscillate, because a worker only moves up its ranking. The
ranking is a salted hash of the URL, so a new gateway takes an equal share from each other one. Gateways send their list
of URLs only to workers that ask for it, since a released worker disconnects on an unknown message.

The worker opens the new connection first, and switches between downloads. At first it also waited until it had no
request in flight, so a busy worker never moved. It now stops sending and waits only for the outstanding replies. Its `hello`
lists its leases, as after any reconnection. Attempts start after 15 to 30 s and back off to 240 s, and the backoff
outlives a connection, so a gateway that keeps failing attracts ever fewer.

## Measurements

Workers on each gateway, with the second one killed from 50 s to 70 s, in the overloaded runs of gateway-overload.md:

| Time | Without, one run | With, on three machines |
|---|---|---|
| 80 s | 2,946 and 54 | 2,640 and 362; 2,769 and 175; 2,411 and 225 |
| 100 s | 2,941 and 56 | 1,949 and 1,044; 2,089 and 907; 1,974 and 860 |
| 130 s | 2,935 and 59 | 1,538 and 1,450; 1,739 and 1,245; 1,638 and 1,343 |

On the first machine, 457 workers moved between 80 s and 90 s. The acknowledgement p50 was 18 ms and the p99 36 ms,
against 18 ms and 61 ms in the 10 s before the kill. On the other two, which were saturated, the handshakes added to the
overload.

## What is left

- Shares are equal, whatever a gateway's capacity.
- Nothing rebalances the processes or machines behind one URL.
- Workers of 0.2.0 do not move.
- A grant that crosses the switch is lost, and `hello` reopens its tasks.
