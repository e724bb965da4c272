# Lost redundancy: reporting it, and the speed of repair

## Problems

- A store on a slow link held 626 blobs and lacked 5,068, and passed every health check. Only the repair after a start counted.
- When the other follower then died, no sample was acknowledged for 44 s.
- Repair had three requests of 512 KiB in flight, so it copied 8 MB/s over an 80 ms round trip, whatever the link.

**Method.** Real processes with TLS, one network namespace per host, a token bucket for the link (50 ms of queue, a burst of 256 KB) and BBR.
The load was 333 samples/s of 16 KB, which is 42 Mbit/s at each store. Everything shared three cores. Each figure is one run.

## Reporting

A blob that has been missing for 10 s is overdue. The count of missing blobs alone would not do: it is rarely 0 under load, since a blob is often pinned before its
third copy arrives. Blobs that no peer has either are left out, because no operator could make such a node healthy. A follower that was limited to 20 Mbit/s failed `rollex health` after 12 and 15 s.

## Pacing

| Option | Why not |
|---|---|
| A fixed window of 16 MB | It is 6 s of queue at 20 Mbit/s, and takes most of the link from the puts |
| Back off when the round trip grows | Not built: BBR and fair queueing keep that signal small |
| Back off while a put is partly received | Not built: a distant gateway's puts are always in transit |
| **Measure the link, and use what the puts leave** | Chosen. It needs only byte counts |

The window is what arrived in the last 0.5 s. One connection carries at most its send buffer per round trip, so there are up to four to each peer.

| Rebuild of an empty node, 80 ms from its peers | Repair | Puts | Share of the link |
|---|---|---|---|
| 200 Mbit/s, idle | 177 Mbit/s | | 88% |
| 1,000 Mbit/s, idle | 900, after a ramp of about 3 s; 606 over all 717 MB | | 90% |
| 200 Mbit/s, under load | 125 | 41 | 83% |
| 1,000 Mbit/s, under load | 660, with all three cores busy | 41 | 70% |

Three guesses were wrong:

1. **One measurement is enough.** It included the connections' slow start, so repair ran at 100 Mbit/s for 16 s on the 1,000 Mbit/s link, and at 104 on the other. A rate that has risen is now measured again.
2. **Only puts compete.** At 5 Mbit/s, repair filled the queue and the follower lost its leader. The puts then stopped, and repair took the idle link as its own. It now pauses while the log stands still.
3. **Later measurements may run at full speed.** Each cut the acknowledgements from 33 to 6 a second at 5 Mbit/s. A probe now adds 30% of the link. Raising the token bucket's rate did not work: what repair takes from the puts returns to it as tokens.

## The gap in acknowledgements

One follower is on the slow link, and the other is killed.

| Link | Changes | Longest gap |
|---|---|---|
| 20 Mbit/s | None | 44 s |
| 20 Mbit/s | The first pacer | 30 s |
| 20 Mbit/s | Also the clients' limit on a slow store's backlog | 1.2 s |
| 5 Mbit/s | The same | 28 s |
| 5 Mbit/s | Also the pause for the log | 5.1 s |
| 5 Mbit/s | Also the gentler probes | 12 s |
| 10 Mbit/s | The same | 1.4 s |

So the 44 s were puts that queued at the slow store until the other receipt had expired. At 5 Mbit/s, an eighth of the load, the puts alone fill the queue with 460 ms and cause
packet loss, and the leader is lost again and again. The two last runs on that link probably differ by chance. 
## Smaller writes

The pacer cannot divide a volume of 15 MB. When a link falls to 5 Mbit/s while several volumes are in transit, the puts keep only their connections' share, and one bundle of 512 KiB takes seconds.
A gateway now scales its writes so that each takes at most 4 s. Eight are concurrent, so they then complete about every 0.5 s. A shorter target would also shrink them on a slow disk, where size costs nothing, and lower the throughput there.

| Link, with the other follower killed | Longest gap before | With smaller writes |
|---|---|---|
| 5 Mbit/s | Under 2, 2.6 and 2.5 s | Not run |
| 5 Mbit/s, volumes in transit | 6.1 and 3.6 s, with 11 and 9 gaps above 2 s | 2.3 s, with 2 such gaps |
| The same, but the slow node did not yet vote | Not run | 12.8 s until it voted and a leader was elected, then one gap of 3 s |
| 2 Mbit/s, with 1.07 s of queue | 24 s | 39 s |

The runs differ in how many volumes were in transit, so the gain is only indicative. At 2 Mbit/s the logs show the cause: heartbeats wait longer than the election timeout, and the leader is lost repeatedly.
Smaller writes do not shorten that queue, since sixteen of the smallest still fill it. That would take election timeouts that follow the round trip, which were not built.
