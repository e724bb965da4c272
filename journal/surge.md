# 160,000 workers

## The problem

[Cells](cells.md) had carried a saturating load, but no fleet of more than 40,000 workers. `surge` needs 137 virtual machines
with 8 cores, and about 280 core-hours a run, so each fault had to be found at a smaller size first.

Three limits were the driver's. It ran all ranks on one machine, whatever `learner_node_count` was.
The fleet's machines were held through the final reads. And the analysis held the history and
the fleet's truth at once; it now takes 15 minutes on one 32 GB machine.

## Rehearsals

A tenth of `surge` passed at `ba546e2`: token efficiency 0.954, mean lag 1.43, step rate 0.960, acknowledgement p99 109 ms.
A third, in two cells, has the full run's load on each cell. It served for the outages in
[the performance page](../docs/reference/performance.md#outages-of-a-cell). Appliers were 60 to 76% busy at 3,100 samples/s, which is about
200 µs a sample.

After its 60 s outage a cell needed about 50 s to return to its full rate: 14 s for its stores to verify their blobs, and then
the workers' outboxes. While the root is down no step can end, because it orders the steps. Moving that role to a surviving cell
would need consensus among cells, which is the root again. It was not built.

## The run

A first run lost its report when its machines were shut down; 160,000 workers had connected, and delivered 17,800 samples/s.
The second, at `9bc68b0`, was valid and met nine of ten criteria. Token efficiency was 0.955. **The step rate was 0.931,
against 0.95.** The rehearsal's 0.960 had left only 0.3 s a step to spare, and I had not asked which part of it grows with the fleet.

The learner's history gives the mean of steps 2 to 11, which took 32.2 s:

| After the 30 s | Seconds | Whose |
|---|---|---|
| Until the last rank's last seal returns | 0.8 | rollex |
| Training on that batch, by calculation | 0.45 | Modelled, but rollex chose to begin the batch |
| Gathering 570,000 sample IDs and digests from the ranks | 0.5 | The driver, in place of an all-reduce |
| Hashing them into new weights | 0.2 | The driver |
| Recording them, and storing the version | 0.2 | Both |
| Committing it, and waiting for every cell | 0.15 | rollex |

I had expected the two-phase seal or the wait for six cells. But each rank began batches until the very end of the step, and a batch took 0.85 s:
a claim from each cell in turn, the read, the seal and the training. The slowest of eight ranks overruns by nearly all of that.

## Ending a step on time

| Design | Seconds beyond 30, in four steps | Seals of four ranks in a step |
|---|---|---|
| Unchanged | 2.48, 1.34, 1.48, 1.29 | 147 to 161 |
| Seal only what has been read ahead, so that no batch waits for a claim (`d556779`) | 1.09, 0.88, 1.26, 1.04 | 210 to 239 |
| **Begin no batch that would outlast the step,** judged by the previous one | 1.16, 0.66, 0.77, 0.68 | 145 to 184 |

These are from one run whose steps took the three designs in turn, because two sets of machines differ by more than the designs do. It had
`surge`'s cells and ranks, no faults, and 20,000 workers with eight times the slots: 16,300 samples/s on 49 machines. It was stopped after
12 steps, so it has no other metric.

The third is kept. It gains 0.7 s at the median, which would put the full run at 0.95, with no margin. **That run was not repeated.**
A rank idles for half a batch at the end of a step, which costs nothing while supply is the limit. A rank with a backlog keeps the old rule,
since it would otherwise lose up to a sixteenth of each step.

The first version also cut short a step that was nearly full. With 10 s steps, groups of 32 and twice the supply, fill fell to 0.959 and 0.962,
below the target of 0.97. The rule now needs room for over two more batches, which gives 0.980. Another seed, in two void runs, gave 0.953 and 0.980.
`surge`'s steps are under 60% full at the median, so they keep the gain.

## Left alone

Acknowledgement p99 was 532 ms, for which `surge` has no limit. Leaders transferred their role 59 times, each to a node that
"applies entries faster", and often back again. Probably a leader under this load is 1.4 times as slow per entry as an equal follower, which is
[the rule's threshold](slow-leader.md). Its backoff had nearly ended the transfers after six minutes. How much of the tail they cause was not measured.
