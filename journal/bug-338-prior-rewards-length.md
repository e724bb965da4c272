# With small groups, advantages rewarded length although no sample was lost

**Found by** an independent model tester of suspected wrong answers.

**How it showed.** With groups of 2 and rewards that ignore length, the gradient for length differed by about 0.2 between hard and easy problems, with or without context.

**Cause.** The default baseline gave the prior to a sample that lacked companions. The shorter member of a split group is the one that lacks them, so on a hard problem only short samples had a negative mean advantage. The [earlier measurements](advantage-baseline.md) with context had only groups of 8.

**Fix.** `baseline = "group"` never uses the prior. Every baseline is then a set of exchangeable rewards, whose advantages have the mean 0.

`benchmarks/advantage_bias.py --group-size N`, for a true length gradient of 0, with a noise of about 0.005:

| Group size | Late members | Before: gradient; variance | Now |
|---|---|---|---|
| 2 | Trained | 0.041; 3.9 | -0.010; 6.3 |
| 4 | Trained | 0.006; 1.3 | 0.002; 1.9 |
| 8 | Trained | 0.003; 0.59 | 0.002; 0.71 |
| 2 | Lost | 0.096; 6.7 | -0.008; 11.2 |
| 8 | Lost | 0.017; 1.10 | 0.001; 1.11 |

**Rejected.** Companions by a deadline are unbiased in the model and keep the lower variance, but only if late members are trained. Real groups are also split by bans, regenerated members, the disk limit and `allow_partial`, which have no deadline. `"problem_set"` had a gradient of -0.001 with groups of 2, so it is unchanged.

**Cost.** That variance. A sample that is alone in its baseline has advantage 0. Lost samples still understate a true gradient for length, and still bias `"problem_set"`.

**Tests.** `test_rewards_that_do_not_depend_on_length_give_it_no_gradient` in tests/integration/learner/test_baselines.py. The history check's R19 now allows no prior with this baseline.
