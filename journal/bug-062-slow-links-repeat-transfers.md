# On a slow link, transfers were repeated and never finished

**Found by** independent model testers of storage and of cells.

| Transfer | How it showed | After the fix |
|---|---|---|
| A ledger snapshot at 20 Mbit/s | Not installed after 120 s and 290 MB | 35 MB in 16 s |
| 6 MB of weights to three stores at 5 Mbit/s | No version after 145 s and 88 MB | 17 MB in 29 s |
| 33 MB of payloads at 10 Mbit/s | 123 to 143 MB downloaded | 37 MB |
| Payloads from two cells at 10 Mbit/s each | No version in 180 s | 3 versions in 31 s |

**Cause.** Every timeout counted from the start of its call, and a retry queued a second copy behind the first. Pings waited behind a large frame, so a busy connection was dropped as silent.
A tiny probe reset a store's latency, after which a read was hedged to that store over the same slow link.

**Fix.**

- A server sends a `PROGRESS` frame while it receives a large frame. The timeouts of store calls, of `get_blobs` and of a cell's read count from the latest progress.
- A put expires only after a pong, which shows that it has left the queue. A snapshot chunk or fetch reply is a call, and is not sent again before its reply.
- A node that receives a snapshot takes the leader's bytes for heartbeats. Otherwise it would fetch from the other peer too, and each source would restart the other's transfer.
- A read that receives data is hedged only to a store whose last real reads were much faster.

A dead node sends nothing, so the election, silence and read timeouts end as before.

**Failed attempt.** At first each retry counted a blob that an earlier one had found as progress, so a read of a stored and a deleted blob never timed out, and a backup hung.

**Rejected.** The kernel's send queue as the measure of progress: a proxy's buffer hides the slow link.

**Cost.** A step waits for a cell whose payloads arrive slowly, [unless another is faster](bug-slow-cell-stalls-training.md). A client's first read may still go to all three stores.
For a few reads after a store was slow, a hedge to it can wait up to 0.5 s.

**Tests.** tests/integration/store/test_slow_links.py, replica/test_slow_snapshots.py and learner/test_slow_reads.py. The last two replace tests whose mocks
reported no progress at all, and so could not be told from a lost chunk or a hung store.
