# Weight distribution

## Problem

21 MB for each of 3,000 workers is 42 s of Beacon's 12 Gbit/s egress, and a step is 30 s. The
volunteers that are reachable and willing add about 65 Gbit/s, which makes the bound 6.5 s. To
deliver in 10 s, their uplinks must be busy from the first moment to the last.

## libtorrent or planned trees

Both run in `rollex bench fanout`: 20 MB to 40 receivers (100 Mbit/s down, 40 up) from an origin with
200. libtorrent has the settings that the design's research tuned, and is given every address.

FANOUT

Planned trees were chosen:

- They are faster in every variant but one, and need only HTTP, which relays and CDNs also speak.
- libtorrent fills the queues of the links. Paced writes keep them short, which is what keeps
  heartbeats and acknowledgements prompt.
- A worker with outbound HTTPS alone must work, which for libtorrent means web seeds. With the origin
  as a web seed it took 13.4 and 16.9 s, because receivers kept reading from the origin (323 and
  411 MB) instead of from each other.
- A gateway knows each worker's cap and probed address. A swarm has to discover both.

libtorrent wins when 80% of receivers are unreachable, and even beats the bound as it is defined.
Its connections carry data both ways, so unreachable receivers upload to reachable ones. Here that
takes a fifth of the demand off the reachable uplinks. In Beacon 12% of workers serve, so it could
gain 12% at most, and would make volunteers upload who have not agreed to.

## The plan

A file is cut into stripes, and each (receiver, stripe) pair is one HTTP stream. Streams are
apportioned to senders by upload rate, so that all finish together. Each peer's streams are put on
one stripe, so a small input fills its uplink and trees are two levels deep. Rounding wastes half a
stream per sender, so the stripe count is set to give a sender about 16: 2 stripes in Beacon, and 16
in the fan-out test.

One request per chunk was ruled out by arithmetic: 320 chunks for 3,000 workers are a million
requests per version.

## What failed

**Timeouts fed on each other.** At first a silent source was replaced after 1.5 s, a sender with a
quarter of its streams failed was excluded, and replacements had the top priority. On a machine
with a load of 40, one trial with 50 ms round trips took 26.2 s and the next 5.2 s; the origin sent
485 MB instead of 98. The explanation that fits: one pause timed out every stream, every peer became
a suspect, and the replacements starved the origin's streams to forwarders. Now a timeout triples
unless another stripe is arriving and doubles with each attempt, only failures above the median
sender's count, and replacements keep their priority. These went in together, and the collapse has
not recurred.

**Cold joins took twice their bound.** Sixty real workers on separate machines fetched a 300 MB
snapshot in about 122 s; the bound is 55 s. The origin was sending about twice its share of streams,
since the first plans were made before any probe had finished, and everything downstream ran at
their pace. A plan now waits up to 1 s for the worker's probe, and a worker that is still downloading
forwards one stripe only. Together: 66 s.

**A cap above the link.** In the same run the gateway's 200 Mbit/s link also carried three copies of
every sample to the ledger, while its weight cap was 188. Deliveries took 10 to 20 s, about 600
streams failed per version, and workers saw the ledger pause. With room for both, 180 of 180
deliveries took under 9 s (mean 7.1 s, which includes about 1.7 s to apply the delta on one core)
and no stream failed. Pacing does not adapt to a cap that is wrong; the manual says how to set it.

**Priorities by waiting time.** A write first queued as if it had arrived 0, 0.5 or 2 s later. Each
snapshot stream then still got a turn every 2 s, so enough of them could take any share of an uplink.
Priorities now divide the rate by fixed weights, however many streams each has.

**Catching up behind snapshots.** In `fleet-events`, 500 machines wake five deltas behind while 250
others fetch a snapshot. With one priority for both, and snapshots served only by those who had
downloaded them, 28% of tokens were lost to stale weights. Older deltas now outweigh snapshots 8 to
1, and serving workers keep the snapshot's version and serve it.
EVENTS

**TLS handshakes.** With 40,000 workers, handshakes for chunk requests were 28% of the gateways' CPU
time, all at each publication. Leaves were shuffled for every version and connections closed after
5 s. The order is now stable and connections last 45 s.

**A lost cancellation.** In Python 3.11, `TaskGroup` and `gather` report a child's error instead of a
cancellation that arrives with it, and the follower took that for a failed download and retried for
ever. The stripes now run under `asyncio.wait`.

## Beacon

BEACON

## Private addresses

A gateway advertises only an address that it observed and probed. A private address passes that
test from the gateway's network, but names another machine for each volunteer, so
`allow_private_peers` is off unless the gateway listens on loopback. On a fleet that shares one
network it gains all that peers gain.
