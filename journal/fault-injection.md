# Injecting faults from outside

## Problem

Every fault kind of a workload must reach real processes, with no test hook in production code, on
one unprivileged machine and in CI. Network namespaces, device-mapper and FUSE need privileges that
CI does not have.

## Choices

**Power loss is an undo journal.** SIGKILL keeps the page cache, so it passes with no fsync at all.
Holding writes in memory until the fsync would be simpler, but the stores read their files directly,
and a plain kill must keep unsynced writes. So a substituted `Disk` logs the previous bytes of each
change, and a hard link per inode keeps deleted files. After the kill, everything that no completed
sync covers is undone, names included. The journal is on only if the workload has a power loss. It
drops all unsynced writes, never a subset; torn files are a separate test.

**A partition holds bytes.** Dropping bytes would corrupt a TCP stream and force a reset at healing,
which tells both ends that something happened. Holding them is what TCP does, and it delivers old
messages to a node whose term has moved on.

**A lost reply is a lost frame.** The easy way is to close the connection, which every client
notices. The proxy parses RPC and WebSocket frames and removes only replies, while pings go on being
answered. This choice found the worst bug below.

**Delays use `select`.** epoll and libuv round timeouts to whole milliseconds, and half of a 1 ms
round trip is 0.5 ms. Replica and store links have separate proxy processes, so that a repair's bulk
data cannot delay a heartbeat. A link has a proxy only if the workload delays or breaks it.

**An old disk is copied while the node runs.** Which node will be the leader or the follower is not
known at copy time, so every candidate is copied.

## What it found

| Finding | Found by | Fix |
|---|---|---|
| A node with an old disk finished recovery from the log alone when its peers had not yet elected a leader, 60 ms after one of them started. It became leader holding 33 of 58 blobs, and reported no reason to wait. Killing the node with the other copy then blocked every read. | Old-disk scenario | It waits for its peers' leader if they can elect one, and for its store. |
| A store that was still verifying its packs after bit flips was reported as healthy. | Bit-flip scenario | The node gives a waiting reason until every pinned blob is verified. |
| Calls to a store had no reply timeout. After 4.5 s of lost replies the learner stopped for 70 s, until an unrelated restart broke the connection. | Random faults, after 9 minutes | A timeout per call. |

None of them lost data. The last one had passed a scenario that drops 5% of replies: a write goes to
three stores and needs two replies, so it hangs only when two are lost together. The scenario that
now guards it drops all replies for a second.

A history with no violation says nothing about liveness. The hang was noticed in the progress lines,
and then located by listing every fault-free interval in which acknowledgements did not resume.
