# The screen for any trainer

## Problem

Only the built-in learner called the [screen](seeded-screen.md). Another trainer had to supply noise and log-probabilities for the
whole vocabulary in NumPy, `top_p` was ignored, and every constant was fitted to an exact toy model.
[docs/reference/screen.md](../docs/reference/screen.md) has the method and the final figures. Percentages here are of samples flagged, at lags 0 to 4.

## Where the forward pass goes

The logits that a trainer already has come after the seal, because the seal sets the advantages.

| Option | Result |
|---|---|
| Screen after the seal, and mask flagged samples | Not built. A consumed sample would be missing from the weights, its reward would stay in its group's baseline, and a replay would need the masks |
| A separate pass before the seal | 33% more time. The sharded example does this |
| **One pass per sample before the seal, whose graph is kept until the seal returns** | 13% more with glibc's defaults (8% to 29%), and 0.5% when it keeps freed memory. I had expected 0.5% in both |

Each sample has its own pass, so a replay without the screen gives the same bits; a test checks that. For FSDP I did not keep the ranks'
passes in step, because one rank would then wait inside a collective call while another waits for samples.

## What each change gains

| Change | Measured on | Without | With |
|---|---|---|---|
| Noise for the 8 most probable tokens, by seeking in BLAKE3's output | CPU time per token | 112 µs | 2.3 µs |
| A rival counts only by its distance from the cutoff of `top_p` | Honest, `top_p` 0.9, learning rate 1e-6 | 73, 76, 75, 69, 63 | 5, 6, 7, 5, 5 |
| A claimed token's distance outside that cutoff is a margin | `top_p` ignored, 1e-6 | 3, 1, 0, 0, 0 | 85, 84, 85, 87, 85 |
| The offset in "lag + offset" is fitted, instead of 0.25 | 8-bit weights, 1e-6 | 100, 6, 0, 0, 0 | 100 at every lag |
| The same | Another seed, 2e-5, new run | 100, 90, 34, 11, 2 | 100 at every lag |

In a new run at 1e-6, 2 rivals found 86% to 91% of replaced tokens and 8 found all. 32 added at most 3 points on an ignored `top_p`.

A trainer's float32 parameters are not the published bfloat16 weights, so a sample deviates at lag 0 too. The median gap of honest samples:

| Run | Lag 0 | Lag 4 | Fitted offset |
|---|---|---|---|
| 1e-6 | 0.025 | 0.032 | 16 |
| 2e-5 | 0.027 | 0.64 | 0.25 |
| 2e-5, first 11 versions of a new run | 0.29 | 0.40 | 16 |

Each screen used to remember its own suspects, to keep them out of its quantiles. A cleared suspect can return to another rank or a
restarted learner, so the ledger now records `was_withheld`. I did not measure the bias that this prevents.

## int8 samples

The screen flagged 28 of 30 honest `int8` samples before calibration, and 5 of 120 after 160 calibration samples. There were two causes.

- **The initial thresholds assumed float32 workers.** At lag 0 they allowed a log-odds gap of 0.075, and int8's rounding alone gives a median of 0.12.
  A policy now states that median as `rounding_gap`, and the three thresholds rise by 8, 3 and 4 times it. I chose those factors from the first 256 short samples below.
- **A quantile beyond the calibration samples was clamped to their maximum.** A new sample exceeds the maximum of n with probability 1 / (n + 1), for each of three
  statistics, so the target was out of reach below 444 samples, for any policy. An exponential tail through the seven largest values now extrapolates it.

SmolLM2-135M-Instruct at lag 0, against its float32 logits, in process: 384 word problems with 21 tokens on average at temperature 0.8, and 192 chat answers with 115 at 1.0.
Each cell is the percent of the other honest samples that are flagged, short and then long, as the mean of 400 random splits. The target is 1.5.

| Calibration samples | 0 | 32 | 64 | 160 |
|---|---|---|---|---|
| Before | 86; 99 | 7.8; 8.4 | 4.4; 3.8 | 1.8; 1.9 |
| Only `rounding_gap` | 0.3; 0.5 | 0.3; 0.5 | 0.3; 0.5 | 0.3; 0.6 |
| Only the tail | 86; 99 | 2.8; 2.1 | 1.7; 1.9 | 1.7; 1.8 |
| Both | 0.3; 0.5 | 0.2; 0.5 | 0.3; 0.5 | 0.3; 0.7 |

Short samples with another seed were flagged in 98 to 99% before, and in 97% now. The tail matters for a model that loses more to int8 than SmolLM2 does.
Adding the tail's spread to the maximum, instead of to the seventh value, gave 2.1% on exponential data.

With lag, I trained that model in process for 40 steps at 5e-6, with one seed. Each step had a group of 8 answers to a word problem at each lag, and the reward rose from 0.19 to 0.38.
Of the 1,248 samples above lag 0, a random share calibrates the screen step by step, and the others are screened. Each cell is the percent flagged at lags 1, 2, 3 and 4.

| Calibration | Honest, all lags | Honest | Another seed | The third token from the end replaced |
|---|---|---|---|---|
| None | 0.2 | 0.0, 0.3, 0.3, 0.0 | 82, 80, 79, 80 | 98, 98, 98, 98 |
| 30% | 0.7 | 0.2, 0.8, 1.1, 0.5 | 83, 83, 83, 82 | 98, 98, 98, 98 |
| 998 samples of all steps, in advance | 1.5 | 1.7, 0.9, 2.0, 1.5 | 86, 85, 85, 83 | 98, 99, 98, 99 |

Another seed is found less often than with the untrained model, and the rate fell during training. A trained model may give the same short answer for more seeds; I did not measure that.
The replacement is the most probable other token, with its true log-probability, and the sample ends there.

## Mistakes

- My first records included the samples that had just been trained on. They deviate more, and the screen never sees one.
- They also covered only the start of a run. Pretrained parameters are at the centers of their rounding intervals, so the published
  weights hardly moved while the trainer's did. I noticed when two adjacent versions at 2e-5 mostly gave identical samples. The benchmark now
  dithers the parameters.
- I first fitted the offset on logarithms. The near-zero gaps of the first versions dominated that fit, which came out half as large.
- I let 32 re-executed samples set the thresholds, instead of 200. On the built-in model that withheld 5.4% of honest samples in the
  first 8 steps. So few samples may now only raise the initial thresholds.

## Not measured

Long samples, GPUs and a trainer that computes in bfloat16. On the built-in model I compared the old screen with the first version of this one
on a single seed, without the group comparison. The eight original forgers got 248 and 194 samples trained on, and the three subtle ones 456 and 630.
