# The format of the int8 engine

## Problem

The `huggingface` policy verifies within a tolerance, which only float32 on a CPU meets. A tolerance wide enough for bfloat16 or Q8_0 (0.1 to 0.8 nats) would also
pass stale weights: eight Adam steps at 1e-6 move a token by 0.05. So the engine must be exact on every device, and still close to the trainer's model. The target was
a KL divergence of at most 1.5 times that of llama.cpp's Q8_0.

A first prototype was exact on CPUs. It had a Hadamard transform of 64 before each int8 product, one frozen scale per weight row, attention over the whole context at once,
and sampling by inverse CDF. This entry records what changed. Unless stated, figures are nats per token at temperature 0.8, on 6 completions of 160 tokens.

## Attention by pages

A softmax over the whole context needs its maximum first, so the prototype's GPU kernel read the keys three times. Now each page of 64 positions is reduced alone, with its
maximum rounded up to a whole exponent, and the pages are added in order. That is one pass, and pages can still be computed in parallel.

Each page also gets its own scale for the weights of the values, so they need fewer bits. On SmolLM2-135M:

| Largest integer that multiplies a value | KL |
|---|---|
| 16,383, in two products | 0.00313 |
| 255 | 0.00298 |
| **127, in one signed product** | 0.00314 |

The differences are noise: any change redraws all rounding errors.

## Sampling

The seeded screen needs noise per token, which an inverse CDF lacks. An exponential race, the largest weight over a seeded exponential variate, is Gumbel sampling with one
logarithm instead of two. Its variates come from a 32-bit hash. A variate below 0.29 is computed from the uniform number and not from its complement, which float32
resolves only to 6e-8; otherwise tokens rarer than that would never be drawn. The nucleus of `top_p` is a threshold on integer weights, so it needs no sort order.

## Scales

Frozen scales are state that a resumed trainer must recover, and they clip: after 11 steps at a learning rate of 1e-4, and 17 at 3e-5. A scale that follows the row's maximum exactly
would change every row in every version. So the scale is that maximum rounded up to four fraction bits. The export is then a function of the weights alone, and never clips.
In a run at 5e-6, rescaled rows were 12% of the changed integers.

## Balancing channels

That format missed the target on the larger model. On 16 completions, against a native llama.cpp 0.3.38:

| | 135M | 360M |
|---|---|---|
| Q8_0 | 0.00308 | 0.00206 |
| int8 | 0.00391 (1.27 times) | 0.00356 (1.73 times) |
| **int8, balanced** | 0.00317 (1.03 times) | 0.00247 (1.20 times) |

In a float32 simulation of 360M, no single rounding dominated. Alone, they gave: `down` 0.00063, `qkv` 0.00042, the head 0.00041, `gate_up` 0.00034, queries and keys 0.00016,
`output` 0.00014, values 0.00002. So I tried factors that move magnitude between each input channel and its weights, in the same simulation:

| Factors | 135M | 360M |
|---|---|---|
| None | 0.00299 | 0.00229 |
| The norms' gains, folded in completely | 0.00427 | 0.00356 |
| Their square roots | 0.00337 | 0.00248 |
| Square roots of gain over column norm | 0.00294 | 0.00253 |
| Column norms, for `output` and `down` | 0.00310 | 0.00227 |
| Measured activations, on the evaluated tokens themselves | 0.00139 | 0.00104 |
| **Activations estimated from the weights** | 0.00195 | 0.00136 |

I expected the gains to hold the outliers; they are in the residual stream. Measured activations are best, but they are calibration state that every rank and every resumed trainer
would need bit for bit. The estimate propagates variances through the squared weights, and needs no data.

The shipped factors are powers of two and skip the head, which a tied embedding shares. They gave 23% and 28% on these tokens, cost a tenth more export time, and change no kernel.
A factor that changes rewrites 64 columns. In 64 steps of a real run at 1e-6, 3 of 80,640 changed.

## Qwen

No Qwen weights were available. Qwen2.5's keys have large biases in slowly rotating channels, which would use up an int8 key's range. Softmax ignores a vector that all keys share, so the
format subtracts the rotated bias, averaged over 4,096 positions. That is tested with a planted bias of 200, and not with a real model. The fidelity check at export is the guard.

## Not built

- Sliding windows, which only Mistral 0.1 among the covered families uses by default. The context ends at the window instead.
- 4-bit weights: [int8-learning.md](int8-learning.md).
