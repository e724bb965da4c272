# The intake budget

## Problem

Past its capacity a cell collapsed. With disks for 187 samples a second and 500 offered, the learner got 0.29 of the 187, and 992 sound tasks were closed. With appliers at twice their capacity, it got 0.23 of what was acknowledged.
Delaying commands had failed already ([time-breakdown-registry.md](time-breakdown-registry.md)), because it does not stop the leases that cause them.

A lease becomes a sample 15 to 30 s later. With that dead time, a rule that stops leases at a high delay alternates between a queue of one lease duration and an idle cell.

## Design

[architecture.md](../docs/internals/architecture.md#overload) has the rules. The reasons:

| Choice | Why | Alternative, not built |
|---|---|---|
| A lease needs an earlier one's end | Leases get the slow stage's rate with no estimate of it, as with TCP's window. The delay only corrects the number outstanding | A rate that follows the delay is an integrator behind a dead time |
| Credit from counters, and no limit on `LEASED` | A lost lease stays `LEASED` until it is stale, and those end in a burst at each publication. A returned lease is refunded, so a key cannot use up the budget | |
| One budget for a cell | Fair shares and groups are the cell's, and a gateway's loss does not change it | One for each gateway process would suit slow gateways better |
| The gateways' reports count up to three times their median | One slow gateway, or a key that loads one, does not lower the budget | |
| One slow follower limits nothing | The other one can take over, and the slow one skips to a snapshot (bug 253). The cost: if the current follower is lost first, the next failover waits for that skip | Following the slowest would let one machine set the rate of a healthy pair |
| Two lagging followers delay the credit | A sample counts once a follower has applied it. A lag that appears at once, as after a restart, is ignored | |

## What each change gave

Most figures are from `tests/support/intake_overload.py`: the production gateway queues and state machine in virtual time, with FIFO stages. Unless noted: twice the capacity of 100 to 300 samples a second, leases of 20 s, steps of 30 s,
and 1.2 s of seals at each step. Rates are shares of the capacity, for single steps. These are models; the next section has real processes.

| Version | Result | Cause |
|---|---|---|
| Credit that follows the delay, capped at each tick | 0.10 to 1.4, cycling | A tick with no acknowledgement erased the credit. And the reduction went on for a dead time after it had sufficed |
| + A floor of 0.95 of the measured capacity while there is no queue, and a term for the reductions under way | 0.85 to 0.95, with dips to 0.3 | Waiting demands were probed by doubling from one, at two round trips each. Credit lay unused for 10 s, and was then spent at once |
| + Each delivery gives a waiting demand its turn | **0.95 to 1.0, p99 about 2 s** | |
| A reveal window of the results in the last 0.4 s | It bounded nothing | Results arrive in batches, and each batch of n allowed 32 + n |
| A window and a delay that subtract the least recent latency (7995d77e) | A standing queue of 6 s with a memory of 15 s. With a long memory, an added latency of 1 s cost a quarter of the rate | A queue raises that minimum, and a slow fsync looks like a queue. At full size, commits of 100 to 180 ms are common |
| Only the apply delay and the wait for a write count as a backlog (2e974ca9) | An added latency of 1.2 s starts no budget | |
| Followers: a term for the growth of their lag | 0.36 to 1.3, cycling | It counted the same backlog for as long as it lasted |
| Followers: credit as of their position | 0.96 to 1.02, with a lag of 2.2 s, after one dip to 0.67 | |
| A process with more than its part of the backlog takes fewer leases (ff1ff26e, reverted) | Stores: p99 from 2.4 to 1.3 s. Slow gateways: from 0.97 to 0.75 | A process that stops its probes loses each refused turn for good. I tried it twice |
| While gateways are the slow stage, all reports count, the slowest most | From 0.73 to 0.97, by chance, to 0.91 to 0.98 | Each process is its own bottleneck, so the backlog moved to whichever was a minority |

Two changes came from runs with 80,000 and 130,000 workers:

- Acknowledgements took 8 s while each stage took 0.3 s. One write slot took up to 256 reveals, wrote them in series, and was held during their commands. Now 16 slots take one write each. Not measured alone.
- After a machine's loss had cut the rate from 9,200 to 5,100 a second, it was still 7,000 100 s after its return. The budget now grows 15% faster in each lease duration until it has the earlier rate, or meets a standing queue.

The window's target fell from 0.4 to 0.2 s (0c61ef6a), because a rank's seals are serial. The model has no serial seals, and showed no difference.

**My regression.** A history check with throttled appliers and leases of 0.1 s left one cell at 2 to 19 samples a second for five minutes. Its apply delay came from fixed costs, so no reduction lowered it,
and the measured capacity followed the rate down. In the model, a foreign queue of 0.5 s stopped all leases. An apply delay now counts as a backlog only once the window has made reveals wait, and 64 leases are always allowed
(`test_delay_that_samples_do_not_cause_does_not_stop_the_leases`).

## Real processes

Five cores of a shared 32-core machine; one run each. The first two are the reproductions of bugs 251 and 252.

| Case | 9e85a877 | 7995d77e |
|---|---|---|
| Disks for 187 of 500 samples a second: share trained on; closed tasks | 0.29; 992 | 0.95; 0 |
| Appliers on a tenth of a core: trained on for each acknowledged, in 30 s | 0.23 | 1.37 |

With those appliers, 2,500 samples a second offered and leases of 8 s, the four minutes of 2e974ca9 trained on 1,087, 893, 744 and 834 a second, with no lost lease. The shares acknowledged within 2.5 s were 0.38, 0.77, 0.96 and 1.0.
The appliers' own speed varied by a third with the machine's other load, so this neither shows nor refutes 0.9 in every minute.

## The disk limit

With 130,000 workers and 22 GB, intake alternated between 19,000 and 2,500 samples a second. Space is a window too: it returns about three steps after its lease, in the bursts in which it was taken.
Leases are now paced from the first checkpoint after the limit was reached. Each checkpoint corrects the rate by the space that was left or missing.

| Model, in samples a second | Without a pace: mean; range of steps; p99 | With it |
|---|---|---|
| 120 MB | 74; 28 to 97; up to 2.6 s | 64; 59 to 68; 0.5 s |
| 280 MB, no other limit | 151; 93 to 235 | 142; 135 to 153 |
| 220 MB, where a shortage of space splits groups | 118; 93 to 146; up to 4.1 s | 114; 54 to 161, and 108 to 130 over two steps; 1.1 s |
| 400 MB, a checkpoint every three steps | 131; 4 to 270; up to 4.4 s | 116; 47 to 192; 1.5 s |

**Cost:** 3 to 14% of the mean rate at the limit, since a burst at the start of a step completes its groups a step earlier.

With 130,000 workers (716500ad), the oscillation was gone and acknowledgements took 0.1 s. But the rate was 8,500 a second against the earlier mean of 11,300, and rose by only 2% in 15 s.
One cell's pace ended because half of its space was free, and it had another burst. The pace now rises by half of what the free space allows, at most 40% at a checkpoint, and ends only when it refuses nothing.
The table above predates that change. With it, two of the model's cases settle at 150 (138 to 161) and 144 (131 to 152), against means of 151 and 147 without a pace.

## What stands in the way

| Target | Obstacle |
|---|---|
| A p99 under 2 s from the first minute | The leases that a fleet holds when the overload begins arrive anyway. At twice the capacity they queue for one lease duration, and take three or four to drain. Only a slow start could prevent that, and it would cost every start below capacity |
| A p99 under 2 s afterwards | A publication's burst adds its length to the queue. With 1.2 s of it, the model's p99 is 1.5 to 3 s |
| No cost near capacity | At 0.8 of the capacity, with a stall of 3 s in every step, the model falls from 0.79 to 0.73. That includes the leases that the stall itself delays |
