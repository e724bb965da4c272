# Repair on a fast link

**Problem.** With 40,000 workers on two cells, an emptied machine was repaired at 350 to 500 MB/s. That took over two cores on each machine for 30 s. The mean put took up to 116 ms instead of 10,
and two steps took 33.7 and 35.6 s instead of 31. The [pacer](repair-pacing.md) only divides a link. On a fast one it takes the CPUs' limit for the link's, and keeps them saturated.

## Options

| Option | Why not |
|---|---|
| A fixed rate, or a share of the puts' rate | Too slow for idle machines, and too fast for three cells at their limit |
| Peers serve repair at a lower priority | It protects one event loop, but not the machine's cores, its disk or its other cells |
| **A put's latency sets the rate** | Chosen. An empty put passes through everything that a client's does, including the fsync |

The repairing store probes all three stores ten times a second. The limit rises by 10% after each round, and falls by 30% if a put took 25 ms more than that store's lowest latency.
Cells on one machine need no coordination, since they see the same delay. The delay may have another cause, so the limit is at least 16 MiB/s, and that doubles each minute.

I first lifted the limit while a peer was down. But the repairing store is then one of the two that every put needs, so its own latency counts, and a failing peer is only ignored.

**Mistake:** the limit stays within three times the actual rate, which I first measured over a single round. With blobs of 4 MiB most rounds had no reply, and a simulated repair stayed at 19 MB/s on an idle machine. The rate is now averaged over a second; the runs below predate that.

## Measurements

`python -m benchmarks.blob_store --tls --rebuild --step-s 20 --fsync-ms 1` on four shared cores, in tmpfs; alternating runs of a version that probed only the peers.

| Samples a second | Put p99 in ms, without | With | Repair in s, without | With |
|---|---|---|---|---|
| 4,500, which nearly saturates the cores | 80, 76 | 52, 42 | 12, 8 | 19, 11 |
| 2,500 | 34, 32 | 73, 57 | 6, 6 | 10, 15 |

**So with spare cores it gained nothing,** and the host's steal, which rose during those two runs, slowed the repair.

On separate machines, one run each, on different hosts and with other changes:

| 40,000 workers, two cells | Without (`91b8c2dc`, void) | With (`06dd794e`) |
|---|---|---|
| Repair | 350 to 500 MB/s for 35 s | 55 to 90 MB/s for 105 s |
| The worst mean put of the median gateway, over about 10 s of the repair | 116 ms | 31 ms |
| The longest step | 35.6 s | 31.6 s |

**Cost.** The repair took three times as long, and mostly ran near its lowest limit, since two machines lost 1 to 3 cores to their hosts. Until it ends, some blobs have one copy fewer, and the node votes later.

## Refused puts

An emptied store refuses puts until its replica has caught up, which took 25 to 80 s. Each gateway sent it every put, and repeated that until two other stores had answered: the machine received 300 to 500 MB/s
for 150 to 240 MB/s of samples, on the cores that its applier needed. A longer delay for each put's retry (`decb5902`) left the first copies, and a slow put still had several retries.
A client now sends such a store nothing for 0.25 s after a refusal. I did not measure that on separate machines.

Keeping the refused puts as copies would save about a quarter of the repair. It is not built: a store that has not registered deletes nothing, so they could fill its disk.
