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
