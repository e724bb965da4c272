# Recovery from an old or empty disk

## Problem

The research before this project gave etcd and NATS JetStream an older copy of one node's directory
while the only other up-to-date node was down. Both elected the old node and lost all 1,000
acknowledged records, three times of three. Raft's proof assumes that a disk never forgets.

## The rule, and how it became one rule

The starting design had two cases. With a leader: catch up from it to its last index. Without:
copy the most up-to-date of the three logs. Written as code, those were two state machines with a
hand-over between them whenever a leader appeared or died in mid-recovery.

Both reduce to one condition. Take the greatest (last term, last index) in the two probe replies as
the target, and finish when the own log is at least that new, however the entries arrived. Any log
that ends at or after a committed position contains everything committed up to it. So a leader's
ordinary replication and a leaderless fetch can alternate freely, and share the code that accepts
entries and snapshots. Three guards were needed:

- A peer answers a fetch only while its own log is still at the target. It may have lost its disk
  since the probe, and would then truncate the requester's committed entries.
- A fetched entry that contradicts one already known committed is ignored. The target can be older
  than what a leader has sent since.
- Replies to probes and votes echo a random number of the requester's run.

## The marker

The design compared a disk ID and a write counter, with a new ID at the end of each recovery. I
found a hole on paper. Copy the directory while records 11 and 12 are written but not fsynced; the
node then loses them and writes a different 11 and 12; restore the copy. The ID and the counter both
match. Drawing the ID at every start closes it: records with one ID form one history, and the marker
names exactly one record. It also removed the special step at the end of recovery.

## Failed fsync

| Option | Outcome |
|---|---|
| Exit, and let the supervisor restart | The new process reads the unsynced record from the page cache, and its fsync succeeds without writing it, because Linux marked the pages clean. On a full disk it also loops. Not built |
| Drop the Raft state and recover | Needs both peers, for a disk that lost nothing confirmed. Not built |
| Write the same bytes again until it works | Chosen. The core sees only a slow disk, which it handles anyway |

For the same reason every start rewrites the last record before it confirms anything.

## The store gate: a wrong guess

A recovering node should hold the pinned blobs before it votes. Its store needs a quorum to
register, so with no leader that would deadlock. My first rule was "wait for the store if a probe
reply comes from a leader". The fault tests on real processes broke it: with both peers just
restarted, the node finished 60 ms later, before they had elected anybody, became the leader and
reported itself healthy with 33 of 58 blobs. Nothing was lost, but some payloads had one copy. The
simulator did not flag this, because its oracle allowed the leaderless path.

The second rule waited up to 3 s if both peers were voters, and for as long as the node's commit index kept
advancing. A leader that sends heartbeats but cannot commit, say because the third disk is full, did
not count. If the node has to vote early, its status names the store until the repair is done.

## The store gate: the peers decide

In two runs with 40,000 workers the emptied node voted 30 s before its store was repaired, while the other two committed.
The second rule took the node's own commit index for the cluster's. But that index also stops when:

- the node delays its fsyncs, and the leader reaches its limit of unconfirmed bytes;
- the node is still writing a received snapshot, during which the leader sends only heartbeats;
- the node is partitioned from the leader.

Scripted tests reproduce the first and the third. I did not establish which occurred in those runs. The votes came
10 and 12 s after the start, which fits the snapshot better than a backlog of 64 MiB.

| Option | Outcome |
|---|---|
| Use the commit index in the leader's heartbeats | Covers the first two causes, but not a partition or a second snapshot transfer. Not built |
| A longer timeout | Only moves the threshold, and lengthens a real outage. Not built |
| Vote only on a peer's report that it has not committed for 1 s | Chosen. Silence no longer counts, and a vote is useless while no peer answers |

A probe reply now carries the age of the sender's last commit, and the node keeps probing while it waits. With those
extra probes, a dying leader's last reply could raise the target to a position that no live node has. So a target that
has been reached no longer moves.

The simulator had allowed every vote without the store. It now requires that a peer could not commit. The second rule
fails that check in 5 of 200 seeds.

## `--trust-disk`

The obvious meaning is "take the own disk as current". It is never useful with fewer than two nodes
up, so it can as well require one peer's reply and take the newer of the two logs. That costs
nothing, and survives an old disk whenever the other node has the data.

If it does lose data, the returning third node was at first treated as a match, because compacted
entries were assumed equal without a comparison. I found that by reading; the simulator trusts only
intact disks. That node now stops with an error.
