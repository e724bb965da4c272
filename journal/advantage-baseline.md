# The baseline of an advantage

**Problem.** In `reasoning` only 30% of trained samples had an advantage from their whole group. An early member was compared with the other
early ones, and a late member with all. Separately, over half of the built-in model's samples end up in groups of equal rewards and give no gradient.

## The bias of split groups

`python benchmarks/advantage_bias.py` is a model, not a trained network: a sample chooses a quality and a length, so the exact gradient is known.
Lengths and speeds are those of `reasoning`, hard problems have long answers, and 29% of samples are sealed with a whole group. The columns
give the gradient's length component over its quality component, for three true values. The angle is the error of each problem's own gradient,
and the variance is relative to the squared signal; both are for 0.5. Sampling noise is 0.003 and 0.7°.

| Baseline, if every member is trained on | True 0.5 | 0 | -0.5 | Angle | Variance |
|---|---|---|---|---|---|
| Whole group | 0.500 | 0.001 | -0.499 | 0.6° | 0.70 |
| Verified members (0.6.0) | 0.469 | 0.001 | -0.465 | 1.9° | 0.73 |
| The same, shrunk by two prior rewards | 0.509 | 0.022 | -0.465 | 3.1° | 0.65 |
| The same, with the prior for each missing member | 0.526 | 0.034 | -0.458 | 4.4° | 0.67 |
| The set's mean for split parts | 0.525 | 0.022 | -0.481 | 4.8° | 0.73 |
| The set's mean for all | 0.500 | -0.001 | -0.501 | 0.7° | 0.73 |
| First part | 0.500 | 0.002 | -0.498 | 0.7° | 0.83 |
| **First part and two prior rewards** | 0.503 | 0.003 | -0.498 | 0.7° | 0.67 |
| Members that ended within K steps, and two prior rewards | 0.500 | 0.000 | -0.500 | 0.6° | 0.67 |

**The first plan was wrong.** Shrinking the early members' baseline toward the set's mean is worse than 0.6.0: it rewards length even where the reward
ignores it. The cause of the bias is not that companions are short. It is that a sample's own length decides which companions it gets. Once late members
are compared with the first part too, the advantage is a function of the sample's reward and of other samples only, and any baseline is valid. The prior then only removes variance.

Including the sample's own reward in the mean is harmless for the same reason. With rewards of 0 and 1 it multiplies each problem's gradient by a positive
factor, as in any GRPO, and it bounds the advantage. The last row is exact, but needs a deadline for each member, and gains nothing measurable.

**If late members are lost** (`--drop-late`), as without `max_context_lag`, no baseline is exact, because the missing rewards are the signal about length.

| Baseline | True 0.5 | 0 | -0.5 | Angles | Variance |
|---|---|---|---|---|---|
| Whole group, which cannot be known | 0.484 | 0.002 | -0.479 | 2.9°, 0.8°, 3.0° | 1.20 |
| **First part** | 0.408 | 0.001 | -0.399 | 4.4°, 0.7°, 4.7° | 1.27 |
| First part and two prior rewards | 0.488 | 0.060 | -0.364 | 5.9°, 5.9°, 8.4° | 1.12 |
| The set's mean for all | 0.553 | 0.121 | -0.310 | 11.2°, 12.6°, 15.3° | 1.27 |

The first part alone understates the effect of length by a sixth, but invents none. A prior penalizes all that is visible of a hard problem, and so
pushes toward lengths that are never trained on. So a split group gets the prior by default only if context is enabled,
or if a sample is alone in its baseline, where its advantage would always be 0. That exception, with `--drop-late --group-count 1000`:

| Group size | Prior if alone | True 0.5 | 0 | -0.5 | Variance for 0 |
|---|---|---|---|---|---|
| 8 | No | 0.404 | 0.001 | -0.395 | 1.11 |
| 8 | **Yes** | 0.425 | 0.017 | -0.384 | 1.10 |
| 4 | No | 0.408 | -0.004 | -0.407 | 3.04 |
| 4 | **Yes** | 0.463 | 0.040 | -0.374 | 2.80 |
| 2 | No | 0.415 | 0.007 | -0.401 | 11.12 |
| 2 | **Yes** | 0.534 | 0.102 | -0.331 | 6.70 |

With groups of 8 and 4 the mean error is about the same. With groups of 2 it is 1.6 times larger, for 40% less variance. Without the exception, a fleet whose groups mostly deliver one member would hardly learn.

**Cost.** The last members of a split group no longer use the whole group. In the model, `whole_group_share` falls from 31% to 21%, from 58% to 54%, and from 92.7% to 92.2%.

## The prior

| Choice | Reason |
|---|---|
| The root derives it from committed batches, at each publication | A cell seals only in the root's open step, so all cells have the same value |
| The seal stores each baseline that is not the plain group's | A replay depends on neither the prior nor the setting. Batches of 0.6.0 store none, so they need no migration |
| It is merged as two rewards with a mean and a variance | One formula for any scale, which bounds the advantage. The set's deviation as the divisor learned the same: 70.8% against 71.4% on `stack`, and 92.8% against 92.4% on `arithmetic` (seeds 0 and 1) |
| It is keyed by set and environment options | Groups from before and after a change of rewards share steps |
| A median of five windows | Clipping to some deviations cannot leave a variance of 0, which every run with only wrong answers has |

## Small groups

The formula and the group size were chosen on seeds 0 and 1 with a separate simulator. After 200 steps of equal tokens, `stack` had 66.9%, 71.4% and 74.9% with groups of 4, 2 and 1,
and `arithmetic` 93.8%, 92.4% and 94.0%. The weight of the prior was not tuned. Groups of 1 have no group comparison, so the built-in learner uses 2.

`benchmarks/advantage_learning.py` then ran seeds 3, 4 and 5. In thousand tokens:

| Group size, baseline, learning rate | `stack` to 60% | Final | `arithmetic` to 80% | Final |
|---|---|---|---|---|
| 8, group, 2.5e-4 | | | 754, 692, 822 | 88.5% |
| 8, group, 5e-4 | 116, 56, 75 | 77.0% | 477, 497, 617 | 88.8% |
| 8, group, 1e-3 | 130, 46, 81 | 74.1% | | |
| 4, problem_set, 5e-4 | | | 424, 397, 502 | 87.4% |
| 2, problem_set, 5e-4 | 68, 40, 42 (1.64 times fewer) | 84.2% | 381, 350, 438 (1.36) | 93.6% |
| 2, problem_set, 1e-3 | 53, 30, 36 (2.06) | 83.1% | | |

**Fleets keep groups of 8.** With groups of 8, 4 and 2, `forged_sample_reduction` is 72, 50 and 37. `benchmarks.state_machine` on the `saturate` load took
89 and 96, 97 and 104, and 111 and 115 µs per sample, in two replays each on busy cores. No large model has shown the gain that would pay for both.

## No signal

The alarm follows rewards, not advantages: with a prior, a run whose problems are each always right or always wrong has advantages, and nothing to learn.
For the same reason, a single member that differs from its prior is a signal only in a step that has no group with several rewards.
A fixed count of steps would fire by chance on steps of two groups, so it also needs 256 samples or 20 steps. The ledger does not know why a sample ended,
and a correct `arithmetic` answer has exactly `max_tokens` tokens, so truncation is named only for rewards that are not high.
