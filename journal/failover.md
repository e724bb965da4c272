# Fast failover without spurious elections

## Problem

Acknowledgements must resume within 0.5 s of a SIGKILL of the leader. The research measured 1.0 to
1.6 s for etcd. A 200 ms election timeout would do it, but commits alone took up to 680 ms on this
machine when it was overloaded, and the whole system must run on two cores.

## Options

`python -m benchmarks.replica --duration-s 2 --rate-per-s 8000 --kills 10`: the time from SIGKILL to
the next commit. Other jobs kept the load average near 35 on 32 cores.

| Option | Median | Range |
|---|---|---|
| Election timeout of 1 to 1.5 s alone | 1,244 ms | 1,129 to 1,429 ms |
| The same, and a closed connection starts a pre-vote within 10 to 90 ms | 129 ms | 55 to 252 ms |
| That again, at a load average of 49 | 179 ms | 40 to 403 ms |

The kernel closes a killed process's sockets, so the common failure needs no timeout. The hint is
safe because it starts only a pre-vote, which the other follower ignores while it hears the leader.
A pause or a power loss closes nothing and takes the full timeout. The child that encodes a snapshot
closes its inherited sockets first, or it would hide its parent's death.

## Keeping the leader

- The node's clock advances at most 250 ms per turn of the event loop. A process that was not
  scheduled does not take its own pause for its peer's silence.
- A leader steps down after 1.5 s without a quorum.
- A slow disk is judged against the followers' disks, not against a constant: leadership moves when
  the leader's fsyncs trail a follower's by over 50 ms for 1.5 s without a break. When all three
  nodes share one disk, a stall hits them all and moves nothing.

Ten minutes of saturating load, with the three replicas, the client and four busy loops pinned to
two cores, saw no election. The slowest commit took 910 ms.

## The client

Following a follower's hint to "the leader" would send the client back to a paused leader for
another timeout. It instead polls all nodes and takes the first that itself claims to lead, which a
paused node cannot do. On a change it closes the old connection, which moves every waiting call at
once. Long polls are cut into 0.5 s slices, so a lost reply costs one slice and not the whole wait.

I first sent a request again after a fixed second. With 10% of the leader's replies dropped, a fleet
did not recover while the fault lasted (14.9 s, on other machines), because a gateway process has one
command in flight and every loss stalled it. The delay now follows the latency of that request type,
from 0.1 s. So short a delay will fire on a leader that is merely slow, so the earlier attempt stays
valid, and the search for another leader runs beside the calls instead of stopping them. With 1,000
workers and the same fault, the measured recovery time was 0.

## After a total outage

The same run reported 6.7 s to recover from a power loss of all three nodes, and 9.2 s from three
full disks, and I went looking for a backoff. There was none: the metric counted from the start of
the outage. The log was written again 50 ms after the disks healed, and the 1,945 waiting reveals were
acknowledged within a second. After the power loss, the processes were up at 0.85 s, a leader was
elected at 1.2 s, and the first two stores were verified at 2.5 s.

What remains is applying the log again, and that grows with the time since the last snapshot: a run
on three machines with five minutes of history waited 4.1 s for it. A lower size limit alone would
snapshot every second at saturation. So a snapshot is now also taken at 4 MiB of log, if snapshots
then take under 5% of the time and are 10 s apart. From a SIGKILL of all three replicas to the next
commit, process start included, at 700 samples/s:

| | Log at the kill | Time |
|---|---|---|
| At 32 MiB only | 12.7, 16.7, 20.8 MB | 2.2, 4.4, 2.5 s |
| Also at 4 MiB | 0.1, 0.1, 4.2 MB | 1.0, 1.0, 1.0 s |

A large state still restarts slowly: the limit on the log is then the snapshot's own size.
