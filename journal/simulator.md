# What the simulator runs, and what it found

## Problem

Recovery has interleavings that no test on real processes reaches by chance, and 100,000 seeds have
to fit in minutes, in Python.

## Decisions

- **How much production code.** My first replica kept request handling, the store gate and a 10 ms
  apply budget next to the sockets. The simulator would have needed a copy of them, and a budget in
  real time is not deterministic. I moved them into `ReplicaCore`, with a budget in bytes.
- **Time scales.** Receipts last 10 s and sessions 30 s, but heartbeats dominate the cost of a run.
  Each seed multiplies the nodes' timeouts and clocks by 1, 4 or 12, so the same number of events
  covers 8 to 96 s of ledger time. A seed costs about 70 ms.
- **Planted bugs rewrite source text** and swap the function's code object. A copied function with a
  bug in it would go stale silently; a rewrite fails when its expression is gone.

## Planted bugs showed where the simulator was weak

Of the first 19, five survived 400 seeds:

| Bug | Why it survived | Change |
|---|---|---|
| The seal skips the lag check | I had planted it in the claim, and the seal's own check covered for it | Planted in the seal; learners now also claim before a publication and seal after it. Found in 8 of 128 seeds |
| Rejoin before blob repair | I had removed only the wait for the last fetches, which usually finish within one poll | Planted in the replica's gate. 8 of 177 |
| Commit by counting entries of an earlier term | The loss needs a further, exact sequence of crashes | Check at each commit that no node lacking it *could* be elected, and strike new leaders and voters. 2 of 1,000 at first; 6 of 20,000 on a later commit |
| A second vote after recovery | Needs two candidates in one term around a whole recovery | Still 0 of 1,000. A scripted test covers it |
| Count a recovering follower toward a commit | It does store the entry, and has adopted the term; I could not construct a loss | Dropped. A scripted test keeps the rule |

The others were found in 2% (accept a superseded receipt) to 100% (commit after one copy) of seeds.

## False alarms

- 23 of 4,000 seeds reported a commit with one copy. The oracle had missed records that a restarted
  process fsyncs from the page cache.
- 11 reported different states. A default setting is the integer 2000 until a snapshot makes it
  2000.0. States are now compared once the run exists.
- One reported no progress after healing. It sent one entry per message over a network that still
  reordered most messages, which TCP does not do. The healed network now keeps order.

## A real bug

The first 100,000 seeds had 9 failures, all the same stall of training. A verifier times out, and the
ledger forgets it with its sequence number. A delayed duplicate of a request that was already
answered creates it again and is assigned checks, but nobody awaits that reply. The verifier goes on
with later numbers and never times out again, so those samples stay unverified, block their workers'
later samples, and fill admission. The ledger now remembers the sequence of a verifier that timed
out. No seed broke a safety check.

With that fix, 100,000 seeds passed at commit a8b61c0, in 876 s on 8 cores of a busy machine. They
included 311,755 lost disks, 587,531 crashes during recovery, 495,028 elections, 15,598 transfers
from a slow disk, 80,666 snapshot installations and 77,880 bans between a claim and its seal.

After ranks, context tokens and the split into a root and cells, 20,100 seeds passed at commit 9ab1d80.

Seeds 0 to 100,008 of `python -m tests.simulation --cells` passed at commit `9798197`, in 15 core-hours.
