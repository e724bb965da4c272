# A protocol-only fleet

**Problem.** A simulated machine that runs the shipped worker costs 570 µs of CPU time a second and 380 KB. 40,000 of them need 23 cores and
160,000 need 91, so no single machine could load a cell, and every question about scale needed a cluster. `saturate` spent as much on its load as on its gateways.

| Option | Result |
|---|---|
| `benchmarks/ledger_load.py`: modelled workers that call the gateway's classes | Has no sockets, TLS, signatures, tracker, faults or history check, so it omits the largest cost |
| A prototype that sends fixed payloads and no reservations or weights | 23 µs a second, but its samples fail audits, and it has half of a real worker's messages |
| **Sessions on callbacks, which reuse the shipped reservation horizons, payloads and the history's recorder** | Chosen. See [the performance page](../docs/reference/performance.md#the-registry) for its cost |

It is a share of the honest machines, so adversaries and machines with link events still run the shipped worker in the same run.

## What had to be modelled

- **The download connection.** A worker has a second TLS connection for the operator's grants. Without it the fleet would have hidden the gateway's
  largest avoidable cost ([gateway-cpu.md](gateway-cpu.md#a-realistic-fleet-over-tls)).
- **Gradual reconnection.** The first version reconnected within 0.5 s of a gateway's loss. 1,500 handshakes in one fleet process delayed all its other machines
  by up to 11 s. The shipped worker waits until it has a request or runs out of seeds, and so does this one now.
- **Slower pings to a slow gateway,** by the shipped worker's own factor. The first run with 40,000 lacked them, and had an acknowledgement p99 of 24 s; the next had 9 s, with other fault times.
- **The start.** At a fixed 1,000 connections a second, a gateway process fell behind, connections timed out, and their handshakes were repeated inside the
  measuring window: 12% of the gateway's profile. At most 64 machines of a process now connect at a time.

Peers are not modelled: links are reported as open, and a version is used after a fixed share of a step. So it says nothing about weight delivery.

## A miss

The aim was 25 to 50 µs per worker and second. On a busy 32-core Xeon machine it takes 110 to 130, and 175 with 40,000 workers in 20 processes. The profile is flat: a sample takes 11 messages, and
each runs with cold caches. Timers on a 25 ms grid, in place of 10 ms, gave 946 µs a sample against 1,043, in single runs.
