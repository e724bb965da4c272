# Verifying a floating-point model

## Problem

The built-in policy is bit-exact, and a Hugging Face model is not. With SmolLM2-135M in float32, no
sample of 16 had bit-identical log-probabilities after a change of threads, batch size or kernels,
in any of four configurations. Exact comparison would ban every honest worker.

## Options

| Option | Result |
|---|---|
| Generate again and compare tokens | Not built. One near tie changes every later token, and it costs a decoding step per token: 10.3 s against 4.0 s for one pass, for 8 samples of 64 tokens on 2 threads. |
| Compare only log-probabilities | Not built. A forger computes the true ones for any pasted text with one pass. |
| **Gumbel noise from the seed, and the margin of the claimed token in one pass** | Chosen, together with the log-probability's error. A near tie costs only its own margin. |

The noise comes from BLAKE3 and not from a library's generator, whose stream may change in a release.

## Margins

The largest error per sample, in nats, for 16 samples of up to 128 tokens per variant. The full table
is in docs/reference/training.md.

| Variant | Range |
|---|---|
| Honest: threads, batch size, baseline CPU kernels, float64 (80 samples) | 0.0000076 to 0.000044 |
| The weights one Adam step of 1e-6 later | 0.00003 to 0.00012 |
| bfloat16 arithmetic | 0.11 to 0.31 |
| Weights rounded to 8 bits | 0.20 to 0.63 |
| Another seed, or a pasted answer | 4.4 to 13 |

Both margins began as guesses, and these measurements gave no reason to
change them. `match_margin`, 0.002, is 45 times the largest honest error, to allow for larger models
and longer samples. `mismatch_margin`, 0.1, is over 2,000 times that error, because a false ban costs
more than a late one: a cheat between the margins has every re-executed sample dropped anyway. In two
cluster runs, all 672 re-executions of honest samples passed.

Workers compute in float32 because of the bfloat16 row. It overlaps with 8-bit weights, so no margin
could admit the one and convict the other. The price is twice the memory and no fast GPU arithmetic.

A wrong guess: that the neighbouring version would be doubtful or a mismatch. At a learning rate of
1e-6 it passes, because bfloat16 rounds nearly the whole step away; the delta is 0.15% of the
snapshot. Such a sample is as good as an honest one, so the margins were not tightened for it.

## Differences that are not rounding

- Some chat templates insert today's date, so a worker and a verifier would disagree around midnight.
  Passing a replacement function to the template failed, because `transformers` turns arguments into
  plain data. A macro in front of the template works.
- The fingerprint covers the model's files and the minor release of `transformers`. A machine that
  differs is refused at joining instead of being banned later.
- A tensor that is missing from a version would keep random values, so it is an error.
- `config.json` can name remote classes, attention kernels and quantizers, and the operator chooses
  the repository. Those keys are dropped before `transformers` sees the file.

## Not measured

Larger models, mixtures of experts, ARM processors and GPUs.
