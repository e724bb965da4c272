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

Now the node waits up to 3 s if both peers are voters, and for as long as the commit index keeps
advancing. A leader that sends heartbeats but cannot commit, say because the third disk is full, does
not count. If the node has to vote early, its status names the store until the repair is done.

## `--trust-disk`

The obvious meaning is "take the own disk as current". It is never useful with fewer than two nodes
up, so it can as well require one peer's reply and take the newer of the two logs. That costs
nothing, and survives an old disk whenever the other node has the data.

If it does lose data, the returning third node was at first treated as a match, because compacted
entries were assumed equal without a comparison. I found that by reading; the simulator trusts only
intact disks. That node now stops with an error.
