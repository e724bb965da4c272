# The built-in learner's cost and margin

## Problem

`make demo` must gain 30 points in 100 steps, in under 4 minutes on two cores that it shares with some
twenty processes. The float32 warm start differs between processors, so the margin has to hold for any
seed, not for a lucky one. The prototype gained 39 to 49 points and took 377 ms per step on two cores.

All times are CPU seconds on one core of a busy shared machine, and vary by about 20%.

## The gradient

Forward and backward pass of 256 samples, in ms:

| Micro-batch | 8 | 16 | 32 | 64 | 256 |
|---|---|---|---|---|---|
| `autograd` on NumPy operations | 411 | 358 | 386 | 470 | 419 |
| Fused normalization, attention and ReLU | 307 | 245 | **221** | 285 | 204 |

Fusing saves 40%, and the two gradients agree to 6e-7. I expected the micro-batch size to matter a lot
through the cache; from 16 up it is within the noise. 32 bounds memory. The matrix products are about
7.5 GFLOP per step, or 90 ms at this core's AVX2 peak, so a backward pass written wholly by hand could
save at most half again. That is 10 s of the demo's 170, and the loss would no longer read as a formula.

Groups whose rewards are all equal have no gradient and are skipped.

## Warm start

| Batch size | 16 | 32 | 64 |
|---|---|---|---|
| Arithmetic, s (4 seeds) | 12-16 | 13-17 | 19-23 |
| Stack to 20%, s | 21-25 | 24-38 | 21-27 |

32 is the choice for both. Sampled accuracy is expensive to check, so it is checked only once the
probability of the exact solutions, which the loss gives for free, is a third of the target. I first
used 0.6 of the target; the check then came too late, and seed 0 started at 29% instead of 20%.

## Learning rate

Points gained in 100 steps, seeds 0 to 3, lag uniform in 0 to 4:

| Rate | Arithmetic | Stack, from 20% |
|---|---|---|
| 1.5e-4 | 33, 30, 33, 38 | 9, 7, 8, 6 |
| 2e-4 | 40, 36, 40, 41 | 11, 8, 8, 6 |
| 3e-4 (the prototype's) | 44, 42, 47, 48 | 13, 9, 10, 7 |
| **5e-4** | 52, 48, 54, 50 | 15, 10, 13, 7 |
| 8e-4 | 43, 43, 45, 49 | 15, 10, 9, 6 |

Behind the real state machine, with a mean lag of 2.45, 5e-4 gained 46 to 56 points on each of 14
seeds. Two runs of 600 steps ended at 90% and 93%, with dips of up to 3 points between checks.

No rate helps the stack task much from 20%. A warm start to 35% does: it gained 17 and 14 points at
3e-4, and 21 in the demo. So the target belongs to the environment.

## The whole demo

Pinned to two cores of a machine at load 50, it took 123 s and 170 CPU seconds: the learner 40, the
ledger 46, the workers 44 and the verifier 21. Two parts of that were system time:

- glibc gave NumPy's temporary arrays back to the kernel after every call. Raising
  `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_` took the verifier's child from 5.1 s to 0.5 s
  and the learner from 6.0 s to 1.1 s. My first try, `MALLOC_TOP_PAD_` alone, took the learner to 14 s,
  because setting it freezes the otherwise adaptive mmap threshold at 128 KB.
- Each worker spent 8 s in the kernel, which I put down to one outbox file per sample.

With the allocator's thresholds raised and the outbox changed, three seeds took 105 to 117 s on a
virtual machine with two cores, and gained 46 to 51 points.

## A restart must give the same bits

The gradient runs with BLAS limited to one thread, on the sealed samples in their sealed order. I
wanted the screen and the gradient to share one forward pass, with withheld rows masked out. A restart
sees only the sealed rows, so its matrices would have other shapes and its sums another order. The
screen therefore has a pass of its own, and skips it when every sample was re-executed, as in the demo.
