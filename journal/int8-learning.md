# Learning from int8 rollouts

**Problem.** The int8 format was about to be frozen, and no real model had learned anything through rollex: the GSM8K example trained on no correct answer in 256.
Rounding alone puts 3% of tokens outside PPO's clipping range, and each version redraws that noise.

## The task

`examples/word_problems.py` generates one-step word problems from 12 templates. Most have an irrelevant number or a misleading word, such as "fewer" in an addition.
Held-out problems have the same templates and other values, so the gain is in reading these templates, and shows no general skill.

| The prompt's solved example ends with | Greedy: in format | Correct | Last number correct | At 0.8: in format | Correct | Last number correct |
|---|---|---|---|---|---|---|
| `#### 9` | 27% | 11% | 34% | 40% | 6% | 16% |
| **`The answer is 9.`** | 93% | 38% | 39% | 68% | 13% | 16% |

That is SmolLM2-135M-Instruct in bfloat16 on 128 problems. With `####`, most of a gain would have been format. On the 300 held-out problems in float32, greedy accuracy starts at 34.0%,
and at 35.7% if the last number counts in any format. Both are equal at step 100 in every arm. So format is 1.7 points of a gain of 27.

## Arms

`benchmarks/int8_learning.py`: a float32 trainer, Adam at 5e-6, 4 groups of 8 samples a step, temperature 0.8, and a lag of 1 to 4 drawn for each step. A seed fixes problems, lags and noise.
Accuracy is greedy, of the trainer's own weights. The reward is that of samples in steps 50 to 79, whose problems are new too. Cells list seeds 0, 1 and 2, then the mean, in percent.

| Rollouts | Loss | CPU | Accuracy at 50 | Accuracy at 100 | Reward | Outside 0.8 to 1.28 |
|---|---|---|---|---|---|---|
| float32 | Truncated weights | EPYC | 52.7, 57.0, 53.3: **54.3** | 64.3, 61.3, 58.3: **61.3** | 50.6, 50.9, 42.3: **47.9** | 1.0 |
| **int8** | **Truncated weights** | Xeon | 52.7, 58.3, 54.0: **55.0** | 65.3, 61.7, 57.3: **61.4** | 51.9, 53.2, 42.5: **49.2** | 2.7 |
| float32 | Clipping (0.6.0) | Xeon | 55.3, 56.3, 55.0: **55.6** | 69.3, 65.0, 62.3: **65.6** | 53.9, 48.3, 40.6: **47.6** | 0.8 |
| int8 | Clipping | Xeon | 54.0, 59.0, 56.3: **56.4** | lost, 65.7, 64.0 | 48.0, 48.0, 38.0: **44.7** | 2.7 |
| int8 | Clipping | EPYC | 55.3, 51.7, 53.0: **53.3** | | 46.9, 49.2, 35.0: **43.7** | 2.9 |
| int8 | No ratio | EPYC | 54.0, 59.7, 52.7: **55.4** | | 51.4, 47.7, 34.9: **44.7** | 2.8 |
| 4-bit | Truncated weights | EPYC | 41.7, 32.0, 26.0: **33.2** | | 8.3, 7.6, 7.1: **7.7** | 27 |
| 6-bit, seed 0 | Truncated weights | Xeon | 52.3 | 59.7 | 43.9 | 6.5 |

The int8 and 4-bit arms used the shipped export and CPU backend, before the export balanced channels, and 6-bit the prototype engine. Empty cells are runs that reached a time limit, and a full disk lost one result.
With balancing, int8 with clipping had 57.3 at step 50 with seed 0.

- **int8 learns as float32 does.** With truncated weights, the paired differences at step 100 are +1.0, +0.3 and -1.0 points, and the seeds span 6.
- **Pairing removes less noise than it seems to.** The two int8 arms with clipping differ only in the trainer's CPU and thread count, and by up to 7 points.
- **The correction's own gain is in the sampled reward.** Without it, int8 is 3 to 4 points below float32; with it, level.
- **It gains no greedy accuracy, against expectation.** Clipping against the sampled probabilities was 4 to 7 points better at step 100, in all five pairs, with float32 too. A guess, not tested:
  it is a trust region across the lag, and so keeps more entropy. The examples use truncated weights because they alone made both measures independent of the rollouts' format. A combination was not tried.
- Weights above the limit of 2 were 0.05% of int8 tokens, so the limit was not tuned.

Single runs with 8 groups a step on the prototype reached 43.7% after 64 steps at 1e-6, and 52% and then 44% (of 100 problems) after 40 and 60 steps at 3e-5. At 1e-4, with 4 groups, the reward fell to 0.6% within 14 steps.

**A failed attempt.** The first int8 arms ran the prototype on a CPU without VNNI, and reached only step 9 in the time in which float32 reached 100.

## Scales

| Rule | Result |
|---|---|
| Frozen at version 0 | A row's largest weight is at 127 from the start. Rows clipped within 17 steps at 3e-5, and 0.03% of rows after 13 steps at 1e-4 |
| Kept until the row would clip, then raised | Not built: it is state that a checkpoint must hold |
| **The row's maximum, rounded up to 4 fraction bits** | Never clips, and a resumed trainer exports the same bytes |

| Learning rate | Integers that an export changes | Of those, in rows with a new scale |
|---|---|---|
| 1e-6 | 0.008% | 9% |
| 5e-6 | 0.030% | 12% |
| 3e-5 | 0.155% | 12% |

An export here spans 1.5 steps on average. So a rule with state could save only an eighth of the changed values. On the cluster, with balancing, a step's delta took 0.09 to 0.30 MB.

## 4-bit weights are not shipped

After the rotation a row is nearly Gaussian, so 16 Lloyd-Max levels times a row's scale keep one exact int8 product. KL to float32 in nats per token, on the prototype, over about 700 tokens of this task:

| Weights; the embedding is int8 unless noted | 135M | 360M |
|---|---|---|
| int8 | 0.0034 | 0.0026 |
| 4-bit, a scale per row | 0.25 | 0.28 |
| 4-bit, also a factor per block of 64 | 0.31 | 0.19 |
| The same, embedding included | 0.33 | 0.26 |
| 5-bit, with block factors | 0.072 | 0.044 |
| 6-bit, with block factors | 0.025 | 0.016 |

With 4 bits the workers answer 3% correctly at the start instead of 17%, so most groups have no signal, and the trainer ends no better than it began. Large models usually lose less at 4 bits, but none could be tested.
Rounding with error compensation was not tried: it needs calibration, and would make deltas dense. 6 bits is the next candidate.

## The example

| Run of `make demo-llm` | Accuracy at 0, 10, 20, 30 and the end | Fault |
|---|---|---|
| Before balancing, 42 steps | 35, 42, 49, 51, 55 | SIGKILL of `rollex up` at step 37 |
| With balancing, 40 steps | 33, 34, 37, 44, 47 | The disk was full at step 11 |

Both resumed, and consumed exactly 32 samples a step. In both, the stale worker was banned at version 1, on a first token, and no honest worker was. The trainer is the limit: workers used a tenth of a core each.
The full disk left a partial checkpoint behind, which the trainer now deletes.

The first export's fidelity check makes a forward pass, after which FSDP2 keeps the parameters gathered. `train_torchrun.py` therefore crashed on a resume until it resharded first.

**The screen** at first flagged 28 of 30 honest int8 samples before calibration: see [the causes](screen-any-trainer.md#int8-samples).

## The GSM8K example that this replaces

Two runs of 8 steps with the `huggingface` policy took 57 to 115 s for each step of 32 samples, and the mean reward stayed between 0.10 and 0.14.
In each, all 336 re-executed honest samples passed, with 1 or 2 threads and batches of 1 to 8. Pasted answers and 8-bit weights were banned before any was trained on.
Deltas took 0.30 to 0.45 MB at 1e-6, and 3.4 to 5.0 MB at 2e-5.
