# A capped learner's first steps with long samples

## Problem

With groups of 16 and long samples, a capped learner's first five steps took about the minimum, and the mean token lag was 3.6 where a model gave 2.9 ([bug 409](bug-409-queue-after-the-first-steps.md)).
`python -m benchmarks.scheduling benchmarks/workloads/capacity-loss.toml` shows it with these values of `--set`:

```
fleet.worker_count=500 fleet.account_count=275 samples.problem_count=166 environment.verifier_slots=50 events=[]
learner.claim_mode=streaming learner.step_interval_s=40 learner.group_size=16 learner.max_lag=5 samples.tokens.median=14000
learner.min_batch_samples=32 learner.max_batch_samples=320 measure_from_s=320 measure_until_s=800 duration_s=1120
```

The steps take 32, 64, 32, 96 and 128 samples, while up to 900 verified ones wait for their groups. Each shortfall raises the task limit, from 960 to 1,920, where 1,320 suffices.
In step 5 the first groups all expire together, beyond the cap. From then on, nearly every sample is trained in its last fresh step.

## Two rules

- **Deadlines.** A step takes incomplete groups, oldest first and after the complete ones, if more delivered samples are due by some later step than the steps until then can take.
- **Supply.** Samples that began to wait during a step count against its shortfall. A quarter of a step of shortfall always counts.

Mean token lag and token efficiency in the model, three seeds, each rule alone. Differences below 0.1 and 0.02 are noise.

| Workload | Before | Deadlines | Supply, without the quarter | Both | As built, with the quarter |
|---|---|---|---|---|---|
| The one above | 3.92, 0.626 | 3.68, 0.650 | 3.34, 0.691 | 3.29, 0.699 | 3.35, 0.698 |
| No context, 10,000 tokens | 3.64, 0.505 | 3.52, 0.498 | 3.22, 0.528 | 3.16, 0.525 | 3.27, 0.518 |
| Per-step claims, K = 4, a cap of 512, 8,000 tokens | 3.16, 0.633 | 3.11, 0.642 | 2.88, 0.661 | 2.86, 0.669 | 2.94, 0.660 |
| Steps of 15 s, K = 8, groups of 8, a cap of 128 | 6.06, 0.443 | 5.95, 0.442 | 5.36, 0.416 | 5.31, 0.426 | 5.42, 0.425 |

In the first row, lost tokens fell from 6.4% of the trained ones to 1.9% by the deadlines alone, and to 1.6% as built. The first five steps are 39% full instead of 29%, and the share of whole groups fell from 0.76 to 0.70.
In the last row the window's efficiency falls, although the whole run trains on 0.7% more tokens.
Without the quarter, `capacity-loss` reached its limit later, and its steps 4 to 14 were 91% full instead of 94%.

On real processes, with 300 machines and time compressed four times, the lag fell from 4.14 to 3.49, the efficiency rose from 0.545 to 0.649, and the yield of long samples from 0.952 to 0.993.
The two runs were side by side, without the quarter, and void for a scheduling delay of 90 ms.

## Rejected

One seed of the first workload unless stated, whose lag was 4.09 before and 3.73 with the deadlines. The second and third are in `0c0c1c4a`, which was then reverted. The others were only patched into the model.

| Option | Result | Why not |
|---|---|---|
| Count leases toward the deadlines | 3.46 | `capacity-loss` always has leases that will miss theirs. Its whole groups fell from 0.45 to 0.26 |
| Split whenever more than a step's samples wait | 2.94; the first five steps are 66% full | It splits groups that nothing threatens, which the manual rules out. Whole groups fell from 0.78 to 0.65 |
| Drain a backlog faster, less the reductions in flight | 0.04 to 0.13 lower than both rules, three seeds | Later steps were up to 1.3% less full, and at a gain of 0.7 up to 8% |
| No increase in the first version window | 3.23 | The next ten steps were 88% full, and the step rate of `capacity-loss` fell to 0.87 |
| Do not count the leases of silent sessions | `capacity-loss`: 0.006 more efficiency, six seeds | Reissues took 4 s longer, and a gateway's failover would overshoot the limit |

## `capacity-loss`

**Its efficiency of 0.654 is still missed.** In the model, three seeds give 0.623 before and 0.617 now. The step rate rose from 0.958 to 0.999. On half the fleet, eight seeds give 0.608 and 0.619.
The gain in step rate is that of [bug 410](bug-410-lost-leases-prolonged-standby.md).

No real run was valid. One gave 0.564 at a step rate of 0.877, with a scheduling delay of 108 ms. After the departure one step took 44 s, and the next 35 s although it then took 509 samples.
One long wait makes the learner stop counting expiring groups toward its minimum, and that now takes two. In the model, with faster servers, this raises the step rate from 0.841 to 0.857.
An overloaded pair before that change gave step rates of 0.865 for the earlier code and 0.936.

## Elsewhere

The model gives the same efficiency, lag and trained length as before, to within 0.005, for `slow-learner`, `collusion` and a fifth of `reasoning`. Real pairs with 150 to 200 machines were all void, at delays of 180 to 830 ms:

| Before, after | Token efficiency | Yield of long samples | Reward bias |
|---|---|---|---|
| `slow-learner` | 0.500, 0.482 | 0.842, 0.849 | 0.001, 0.000 |
| `collusion` | 0.884, 0.885 | 0.974, 0.971 | 0.005, 0.006 |
| `exhaustion` | 0.710, 0.733 | 0.825, 0.840 | 0.002, 0.005 |

With several cells, each compares its deadlines with the whole cap, since its share varies. So the first rule does less there.
