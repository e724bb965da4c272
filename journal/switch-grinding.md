# What segments give a forger

## Problem

With one version per sample, the problem and the seed fixed the sample. Since workers switch versions in flight, they also
report where they switched. A worker can lie about that, or try several positions and submit the best result.

## Measurement

`rollex bench forgery --experiment segments`, three seeds. [The threat model](../docs/reference/threat-model.md#segments) has the table.

- A lie is an ordinary forgery, and all 48 liars were banned. Each first got 9.4 samples trained on, about what a uniform 8%
  draw allows other forgers. So the screen does little against weights that are only a version or two older than claimed.
- The grinder tries every position of one switch to each later version. That altered 0.40% of all trained samples, for a reward
  bias of 0.006, and no grinder was banned. Final accuracy was 65.1, 74.8 and 73.1%, against 69.5, 76.2 and 74.4% with the liars.
  Three seeds cannot separate those.

The gain is small here because the seed fixes the noise, and neighbouring versions rarely disagree within 23 tokens. That does
not carry over: after the first differing token, two long samples are different samples.

Those grinders waited two steps for newer versions. Once standby idled slow machines more strictly, they got few leases, and only
0.25 altered samples each were trained on; halving the fleet gave 0.42. The benchmark's grinder now takes as long as an honest
worker, and gets 4.7.

## Two bounds, measured on SmolLM2

`python benchmarks/switch_grinding.py train.jsonl --learning-rate 2e-5 --tasks 16` generates each task with one switch between
adjacent versions at 17 positions. Samples have up to 192 tokens, and 134 on average. A gain is the best candidate's reward less the
candidates' mean, in standard deviations over seeds. Each design is measured as the set of candidates that it leaves; neither is built.

| Design | Distinct samples | Gain | Cost to an honest worker |
|---|---|---|---|
| Today, tried at every 12th position | 2.8 | 0.50 ± 0.14 | |
| A switch only at multiples of 48 tokens | 2.4 | 0.40 ± 0.10 | Each sequence idles for half that interval per version, or the worker holds two versions |
| The same with 96 | 2.1 | 0.37 ± 0.10 | |
| No switch, but a choice of the first version | 1.9 | 0.30 ± 0.06 | Long samples go stale |
| The worker commits to the position, and then gets a new seed | 2, independent | 0.55 ± 0.12 | A ledger write per worker and version |
| For comparison, the best of 6 seeds | 6 | 1.53 ± 0.22 | |

I expected 17 positions to be worth nearly 17 seeds. They are worth about two, at 17 times the compute: with the noise fixed, most
positions give the same sample. In the first versions of a run, where rounding undoes most updates, 6 tasks had 1.3 distinct samples
and a gain of 0.03. Coarse positions remove a fifth of the gain. A new seed removes none, because it makes the two
candidates independent. It does bound them at one per version, so it could win for thousands of tokens, which I did not measure.

## Detection

A grinder's mean advantage is its gain. By calculation, a gain of 0.5 reaches 4.5 standard errors after 81 samples. I did not build that test. It cannot justify
a ban, an honest slow worker's surviving samples are short and so have other rewards, and a grinder that selects on anything but the reward passes it.

[Token reservations](token-reservations.md) have since removed the choice. The script that gave the table above is in commit cdf4fa4.
