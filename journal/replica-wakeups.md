# The replica's fixed costs, with several cells on a machine

**Problem.** With 40,000 workers in two cells, a leader's Raft process took 0.4 cores and a follower's 0.17, and almost the same before the first sample.
Three cells triple that. A profile is flat: a third is in the kernel, and no Python function has 4%. The cost is about 0.4 ms for each wake-up of the process, so the changes remove wake-ups.

## Method

Three replicas with TLS, and the clients of one cell: 15 gateway processes, 4 verifiers, a learner, 19 witnesses, 15 long polls and one other cell that reads the root.
That gives 640 entries a second, for 1,200 samples. It reproduces the real machines' 0.4 and 0.17. Each row is one pair of simultaneous runs of 15 s on a busy host, with the rows above it applied to both.

| Change | Raft: leader; follower (cores) | Leader's applier | Command p50 (ms) |
|---|---|---|---|
| The root's position comes from the applier's last report | 0.374 → 0.367; 0.176 → 0.175 | 0.181 → 0.169 | 13 → 13 |
| A cell reads it every 20 ms, not 10 | 0.364 → 0.346; 0.171 → 0.157 | 0.167 → 0.161 | 12 → 12 |
| A busy leader's batches begin every 25 ms, not 10 | 0.359 → 0.284; 0.163 → 0.115 | 0.163 → 0.133 | 12 → 20 |
| Long polls and the store's feed join the next job | 0.294 → 0.284; 0.116 → 0.116 | 0.143 → 0.129 | 22 → 22 |
| A callback instead of a task for the effects, none for a queued command, and a follower's timers at 50 ms | 0.275 → 0.255; 0.110 → 0.101 | 0.119 → 0.121 | 18 → 19 |
| **All** | **0.376 → 0.255; 0.174 → 0.103** | **0.177 → 0.122** | **12 → 20** |

So the three Raft processes take 36% less, and the leader's applier, which is a cell's bottleneck, gains 0.05 cores. The price is 8 ms for a command on a busy leader.
The learner's commands do not pay it: a step has about 50 in series, which would be 1% of the step rate. Nor do reveals that have just waited for the root, which are a batch already.

**On real machines the gain was smaller, and the price higher.** With 20,000 workers the Raft processes took 0.92 of 0.7.0's time, although 0.7.0 has no witnesses.
With 40,000 workers in one cell, a leader wrote 45 times a second instead of 145, but a gateway's command took 35 ms instead of 18: a long batch also waits for itself in a busy applier.
So both intervals are now 15 ms. By calculation that keeps three quarters of the saved batches for a third of the added delay. The host was too busy to measure it.
My benchmark's clients share one process, so their requests arrive together, and it probably understates the cost of each request, including the witnesses'.

**Not kept.** Without any witness, a follower took 0.115 cores instead of 0.117, so their reports stay at five a second.
Dropping a resent command at the leader was not built: resends occur only in the tail, and the applier already answers them from its table.

## The root's position

Every acknowledgement outside cell 0 waited for a query behind all that cell 0 had committed. The read needs less: a reveal must be refused only if a publication had *returned* before it.
A result leaves a leader only with the applier's report, which now carries the position. So the last report answers the read, once a round of heartbeats has confirmed the term and the applier has passed the term's first entry.
The cell takes its own position from its reports too, which removes a long poll and a query behind its own applier after each publication.
With an idle applier, the read's median fell from 3.6 to 2.4 ms. With a backlog it no longer includes that backlog.

## Early snapshots

A snapshot was taken as often as its child's time fitted in 5%: every 11 s with 208 MB. A replay showed that one costs 2.3 to 2.7 s of CPU time, of which the child has 0.85; the rest is page faults and restoring huge pages.
That was a fifth of a follower's applier, and each node wrote four times as many bytes of snapshots as of log. The share is now 2%, so by calculation there are 60% fewer. A restart applies up to 2.5 times as much log.

I first kept 5% while a peer is down, so that its rebuild would start from a new snapshot. But the slowest acknowledgements come in just that period, from the two remaining disks.
So 5% now applies only while a peer lags, and that peer skips to the newer snapshot.
On real machines an emptied node still began 50 s behind, and needed 55 s to catch up: the next snapshot came after 27 s, by way of the leader, and saved too little.
A node now takes one within a second of seeing a peer recover, and that peer copies it directly. I have not measured that at full size. Each pause varies by ±25% at random, since all followers of all cells used to fork together.

## Transfers between equal machines

I expected spurious transfers, and changed nothing. Of four rounds of transfers for speed in a run of two cells, the ten-second means of the appliers' load show ratios of 2.1, 1.0, 1.4 and 2.2 between the old and the new leader.
The one at 1.0 came in a burst at the start of a rebuild. Each paused one cell for 50 to 130 ms. All cells' leaders do follow each other to the fastest machine, which costs that machine 0.2 cores for each cell.
