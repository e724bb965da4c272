# More whole groups in `reasoning`

## Problem

Only 30 to 32% of `reasoning`'s trained samples had an advantage from their whole group. The target was 0.6 at no lower token efficiency. **It is missed.**

A group is whole if its last member is verified before its first member's first token would go stale, which takes 115 to 145 s. Even on equally fast machines, the longest of eight samples takes
1.7 times the median, and audits add up to 30 s.

## Options

`python -m benchmarks.scheduling benchmarks/workloads/reasoning.toml --set duration_s=840 --set measure_from_s=330 --set measure_until_s=570`, one seed. The model gives 0.37 where real runs gave 0.31.

| Change | Whole groups | Token efficiency |
|---|---|---|
| None | 0.371 | 0.872 |
| **Split at the end of the step, as built** | 0.440 | 0.874 |
| Split at 95% of the step, which the next three rows include | 0.445 | 0.872 |
| A pool of 32 groups, ranks among 256 values, and four times the weight on the fit | 0.440 | 0.877 |
| Wait one more step if that costs under 15% of the verified members' tokens | 0.511 | 0.861 |
| The same, with a threshold that rises to 30% with the number of verified members | 0.560 | 0.847 |

With a window of 360 to 600 s, and without the later split:

| Change | Whole groups | Token efficiency |
|---|---|---|
| None | 0.367 | 0.876 |
| No spare audits (`max_audit_rate = 0.05`) | 0.424 | 0.900 |
| Audits that take no time | 0.462 | 0.921 |

## The change

A timed step began to take expiring groups once its remaining capacity was a quarter of a step plus the live samples of the oldest versions. Most of those were still being generated, so
`reasoning` split groups from about 60% of the step on. A trainer with time to spare now reserves only 1.25 times what the last step's final part took, and does not end the step until it has taken them all.

One valid run, shortened to 660 s, gave 0.321 whole groups at an efficiency of 0.850, so **the gain is not confirmed on real processes.** Side by side on overloaded cores (void, 297 and 263 ms), this rule gave 0.311 and
the earlier one 0.215, both at 0.828. Load lowers the share, which probably explains the 0.198 of another void run.

The first version deferred for any trainer without a backlog. If a batch arrived during each seal, no claim was short, and the step ran until it was full: 16 batches instead of 10 in a test.
Only a trainer below a third of its capacity now defers. `collusion`'s step rate was 0.940 before and 0.975 after, in void runs at different loads.

## A second design, not kept

Placement equalizes durations, so most groups just miss the window. Giving the longest problems to slower machines concentrates the misses, but costs efficiency, as waiting does. Means of two seeds in the model:

| Placement | Whole groups | Token efficiency |
|---|---|---|
| As built | 0.434 | 0.879 |
| None | 0.528 | 0.830 |
| The longest tenth goes to the slowest machines | 0.635 | 0.833 |
| The longest tenth, fifth or 30% goes to machines of middle speed | 0.544, 0.566, 0.493 | 0.847, 0.844, 0.856 |
| By the step's phase too | 0.440 | 0.880 |
| A smaller pool, so that members start closer together | 0.444 | 0.880 |
| Known lengths and speeds, and a pool of 48 | 0.427 | 0.893 |

## Not built

- **Waiting** buys whole groups with stale tokens, at about 0.01 of efficiency for 0.06.
- **Spare audits that do not hold the worker's later samples** would pay for that waiting, and by addition the three changes reach about 0.6. But a forger would get every sample in that it reveals during such an audit.
  An operator who accepts less auditing can lower `max_audit_rate`.
- **A baseline from members that are rescored but not verified** would let a forgery that is later caught change other samples' advantages.
