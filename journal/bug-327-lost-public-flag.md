# Weights lost their public flag on all three stores

**Found by** an independent model tester of upgrades and operations, from an earlier tester's lead.

**How it showed.** A store missed the upload of weights whose chunks it had from a checkpoint. After the other two had lost their disks in turn, no worker could download that version, and health passed.

**Cause.** Only a repair copied the flag, and it ignored a peer that did not answer.

**Fix.** Every 10 s, each store asks both peers which of its private pinned bulk blobs are public, and rewrites those. It retries each second while a peer is silent.
Keeping a repaired node out of service until both peers have answered would also work, but not while one is down.

**Cost.** 32 bytes for each such chunk and peer every 10 s.

**Tests.** The first of tests/integration/store/test_repairs.py.
