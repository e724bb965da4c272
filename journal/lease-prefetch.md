# When a worker asks for its next lease

## Problem

A slot that asks for a lease only when it frees idles for one round trip through the ledger. A lease
that is fetched early has its version fixed early, so it ages in the queue, and the workloads limit
the 95th percentile of that start lag to one version. With 30 s samples and a 55 ms round trip,
waiting costs 0.2%, so nothing should be prefetched. The question is what to do for short samples.

## Options

1. **None.**
2. **One per slot**, always.
3. **Little's law:** hold as many as start during two measured latencies, rounded up.
4. **Timed:** the same number, but asked for only once a running sample has reached its mean duration,
   less one mean deviation and two latencies.
5. **Timed, unless it costs more than it saves:** no prefetch if the expected time in the queue, in
   version intervals and times 0.1, exceeds the share of time that waiting costs. Chosen.

Options 3 to 5 prefetch nothing where waiting costs under 1%. No option prefetches while the ledger
rations leases, since a queued lease is then denied to an idle slot elsewhere.

## Measurements

200 slots of the shipped loop against a real gateway and state machine without replication: a 55 ms
round trip, a version every 2 s, K = 4, and log-normal durations with sigma 0.7. Ranges are over three
runs of 60 s (two where marked), with all options running at the same time on a machine at load 40 on
32 cores. The later runs had low priority, which lengthened the latency. Useful time is slot time that
is neither idle nor spent on a lease that went stale.

One slot per worker, median sample 1.55 s:

| Option | Useful % | Idle % | Stale % | Mean start lag | Starts with lag above 1, % |
|---|---|---|---|---|---|
| None | 87.7-93.9 | 3.9-8.7 | 2.2-3.6 | 0.13-0.30 | 0-2 |
| One per slot | 89.0-92.6 | 0.3-3.1 | 7.1-8.5 | 1.05-1.27 | 20-32 |
| Little's law | 89.6-91.9 | 0.3-2.8 | 7.5-7.8 | 1.07-1.26 | 22-31 |
| Timed (two runs) | 91.6-94.5 | 1.0-2.6 | 4.5-5.8 | 0.67-0.78 | 12-14 |
| Chosen (two runs) | 91.8-93.8 | 2.7-3.3 | 3.5-4.9 | 0.33-0.44 | 4.5-5.9 |

Sixteen slots per worker, median sample 0.85 s:

| Option | Useful % | Idle % | Mean start lag |
|---|---|---|---|
| None | 92.1-94.2 | 5.5-7.6 | 0.05-0.07 |
| One per slot | 99.1-99.4 | 0.1-0.4 | 0.55-0.57 |
| Little's law | 97.2-99.1 | 0.5-2.1 | 0.09-0.15 |
| Timed | 97.7-99.2 | 0.4-2.2 | 0.09-0.16 |
| Chosen | 97.0-99.1 | 0.6-2.6 | 0.10-0.14 |

With many slots, one lease ahead is used within 0.1 s and recovers about five points. One per slot
recovers up to two more under load, at four to five times the lag.

I expected the timer to settle the one-slot case. It does not: nothing predicts when a log-normal
sample ends, so the lease still waited 1.1 s, and about as much time went stale as was saved. Option 5
came from that result, and its factor of 0.1 is a rounded-up fit to these rows. Its useful time is
within the noise of option 4; what it gains is half the lag. `max_prefetch_batches = 0` gives option 1.

## A bug that the measurement found

Two of the 30 runs never exited, which is why two rows have two runs. The weight download had survived
its cancellation and was retrying for ever. An `asyncio.TaskGroup` whose child fails while the group is
cancelled raises the child's error in place of the cancellation, and stopping a worker both cancels the
download and takes its gateway away. The worker now repeats the cancellation until the task has ended.
