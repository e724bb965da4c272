# One key stopped a relay, or took a gateway's egress

**Found by** an independent model tester of weight delivery.

**How it showed.** With eight unread streams and 40 requests, one key made a relay send nothing for 70 s. By rotating through the listed files, one took four fifths of a capped gateway. Requests for an index ran at 150 times the cap.

**Cause.** A relay fetched with the last reader's token, so the gateway queued it behind that worker's excess streams, in 32 slots that had no limit for each worker. The share of two copies was counted for 64 files, and a manifest lists more. An index was neither paced nor charged.

**Fix.** A fetch that others wait for never depends on one worker's standing.

- A relay fetches with the token of the worker that began the fetch. The gateway refuses a relayed request past that worker's share instead of delaying it, and the other readers then fetch with their own tokens. The nginx file sends `Via` and `Priority` for the same reason.
- A worker has at most 4 fetches, and a file 16. Its further chunks are not marked as pending while it waits.
- Counts outlast the 64 most recent files. They restart once, which frees the memory of the workers that read the file when it was new.
- An index is charged like chunks, and paced [from a worker's third request](bug-532-home-fleet-falls-behind.md).
- Relays and the dashboard accept connections as a gateway does, with its bounds on anonymous and idle ones.

**The first fix caused three bugs,** which an independent model tester of it found.

- A busy relay accepted 50 connections a second, as a gateway does to protect its sessions, and 309 of 600 new workers timed out on it. A relay now starts up to 512 per turn.
- The refusal was status 503, so the relay left a sound gateway for a hung one. It is now 429, for which a relay keeps its upstream. A relay passes that status on to another relay, which asks again after a stream that broke while it was delivering.
- A joining worker offered to forward a new delta only once it had its snapshot's index, which now takes time. A test showed that, and I wrongly added a wait to the test. The worker now offers meanwhile too, and the test is as it was.

**Options not taken.** Capping the priority by the kind of file would slow reserved joins, which read snapshots as `u=0`. Weighing workers instead of priorities in the pacer would let a thousand workers that catch up starve the forwarders. Only the grant knows a stream's true priority, and a 0.7.0 worker does not show it to a gateway.

**Cost.** A new key can still take two copies of each listed file, once, at the highest priority.

**Tests.** `tests/unit/weights/test_readers.py` and `tests/integration/weights/test_relay_limits.py`. The stalled pacer of `test_ban_ends_a_stream_in_progress` now lets the index pass.
