# Overlapping a step's seals

**Problem.** With 40,000 workers, per-step claims and four ranks, a step rate of 0.97 leaves 0.93 s for the publication and for 140,000 samples' seals.
On three ledger machines with two cells, 9e85a877 took 1.1 to 2.1 s without a fault, and 3.7 and 5.6 s during a rebuild.

**Result.** 06dd794e took **0.8 to 1.6 s**, with the leader's machine and a gateway lost: a step rate of **0.964** in one valid run with no violation. That **misses** 0.97.
Its median step took 30.96 s, and its two worst 31.55. The two runs had other machines, and 06dd794e has that day's other changes too.
A run of 716500ad had **0.899**: six steps of 30.6 to 31.5 s, and two of 44.3 and 33.9 s while one ledger machine was lost and another had 3 to 5 of its 8 cores stolen.

## The limit

A batch has at most 2,048 samples and is sealed only when the loop asks. So a rank's 18 batches need 18 commits in the root, one after another, and nothing else needs to wait for the request.

| On the critical path | Least | 9e85a877 | 06dd794e |
|---|---|---|---|
| The publication, until every cell has it | 8 round trips | 0.09 to 0.25 s | 0.13 to 0.33 s |
| Each batch | 1 round trip | 2, and 10 ms of the rank's CPU time: 40 to 110 ms | 1: 20 to 35 ms |
| The last batches | | 4 to 8 claims in series, and reads of up to 350 ms: 0.3 to 0.45 s | None |
| Each of two appliers | 2 µs a sample: 0.14 s | 2.2 µs in cell 0, 5 in another, and 15 for each expiring sample's claim | 2.2 µs, and 10 or more outside whole groups |

A round trip to an idle leader takes about 10 ms there, so the limit is 0.26 s.

## Method

Four cores cannot carry even a tenth of the fleet without distorting every round trip. So `python -m benchmarks.step_rate` runs the real `LearnerClient`s, state machines and reconcilers at full size on a virtual clock, and charges each its measured CPU time.
With one cell it gave 9e85a877 0.7 s until samples can expire and 2.4 to 2.7 s afterwards, against 0.5 to 2.7 s on real machines. It has no faults, and its reads have no tail.

## Each change alone

Seconds that are not training, with two cells. Each row leaves out one change from 990e2bc3. The variants ran at once or in turn on a shared host, whose load changes CPU times by up to a half.

| Variant | Steps 1 and 2 | Steps 3 to 6, in which samples expire | The same in a second run |
|---|---|---|---|
| 9e85a877 | 0.98 | 1.51 | 1.60 |
| **All changes** | **0.39** | **0.71** | **0.75** |
| No batch is prepared ahead (cdcd95ff) | 0.63 | 0.96 | 0.98 |
| One is, instead of three | 0.37 | 0.64 | 1.12, disturbed |
| Expiring groups are claimed only in their step (f86ec5fb) | 0.36 | 0.92 | 1.74, disturbed |
| A burst goes on claiming and reading arrivals (f741efd1) | 0.52 | 0.88 | 1.56, disturbed |
| A prepare looks up each worker's key (e8712a7a) | 0.45 | 0.86 | 1.24, disturbed |

The disturbed runs overlapped a full test suite. Three batches ahead gain nothing over one in this model; they are for a cell that is slower than the root.
With 80,000 workers, three cells and eight ranks, steps 2, 3 and 4 took 1.34, 2.62 and 2.98 s before, and 0.71, 2.28 and 1.05 s at f741efd1, in one run each.

### Preparing ahead

The root already refused a commit if a ban had touched its batch since the prepare. So a prepare may precede the request, and the commit is the seal. The next batches' group comparisons also move into the wait.
A rank does this only for a loop that returned within 0.1 s and has no `screen`, and only with samples that it has read. A batch that is not asked for within 1 s is released.

**Wrong guess.** I estimated that 0.2% of the batches would be refused. But a ban puts its whole account on probation, whose samples are in many batches, and a quarter of the step is now prepared at any time.
A refusal released the batch, so it was claimed and read again, and one step of the first version was slower than before. Now a refused batch's other samples stay claimed, and the rank seals them again from memory (5bbb89be).
Without that, the four steps above took 1.06 s, and lost 9,000 more samples, since a burst does not claim released expiring groups again.

### Expiring groups

4% of a step is in incomplete groups that must be split. One rank usually claimed all 6,000, and read them while the others waited.
Ranks now claim them in small, paced claims during the last eighth of the training time, which they take from the previous step.

**Cost.** Real steps then had 7,400 to 8,700 such samples instead of 5,800 to 7,700. The additional groups complete after their claim, so their members are in two batches. They keep the whole group's baseline.

### The end of a burst

Once the buffer has all but a thirty-second of what is ready, a rank stops reading ahead, claims expiring groups once in the background, and seals what it has. Later arrivals go to the next step.
2 to 5% more samples expire than without this. All changes together let 14% more expire, or 0.1% of a step, because four shorter steps are a shorter version window.

### Smaller changes

| Change | Gain |
|---|---|
| A claim asks all cells for expiring groups at once, and no cell for less than a group (831771c9) | With three cells, 1 round trip instead of 3, in a unit test. In real traces most read-ahead claims had one or two such calls, of 15 to 190 ms each |
| A streaming step shrinks a backlog's last batch to the time left, and puts expiring groups first (8dc829ec) | Not measured. With 80,000 workers, the slowest rank had overshot by 0.8 to 1.4 s |
| The benchmark's learner computes its weights within `step_interval_s` (e95ec2a3) | **A correction of the benchmark, and no gain of the system.** It accounts for 0.001 to 0.003 of later step rates. The 0.964 above is without it |

## A learner that is behind

With `--stall-s 90`, one step trains for 120 s, and 530,000 more samples than usual wait. The next step sealed its maximum of 400,000 in 3.9 s, and the one after it the rest. None of them expired.
That is 26,000 a second for each rank, of which 60% were read ahead. A rank's own CPU time, 54 µs a sample in `rollex bench saturate` and 104 to 135 with TLS, has a flat profile, so 15,000 a second need two to four ranks.
In a real run with 130,000 workers, the learner took 635,000 samples in one step of 32.5 s.

## What was not kept

| Option | Why not |
|---|---|
| No key prefixes unless accounts have moved to the cell | Any forwarded ban would again refuse every batch in flight. A claim records them instead |
| Preparing the next step during training | Lag and priors change with the version, and 30 s of bans would touch nearly every batch. Not built |
| Each batch from one cell | It saves a round trip only for cell 0, which preparing ahead saves for all. Not built |
| Uploading while the other ranks finish; ending the staging in the publication's entry; no count at a step's start | Each saves one round trip, or 0.1% of a step, for more states in the publication |
| Filling the group comparison's table with NumPy | 23 ms a batch became 19, when all members share their first token. The benchmark's take 2 to 4 ms, so **real models cost a rank more than the benchmark shows** |

## What stands in the way

- **A step is 30 s and about 28 round trips.** 0.97 needs a mean of 33 ms or less, and 0.95 one of 56 ms. With one saturated cell, commands took 0.2 to 2.4 s and steps 35 to 51 s. More ranks need fewer each.
- **Cell 0's applier serves both its prepares and all commits.** Four ranks' prepares and the intake fill most of each 27 ms cycle. The prepare's profile is flat.
- A refused batch costs its rank six round trips.
- `read_ahead_mb` holds 62,000 of these samples, so 80,000 workers need more than four ranks, or a tenth is read during the seals.
