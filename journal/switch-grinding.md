# What segments give a forger

## Problem

With one version per sample, the problem and the seed fixed the sample. Since workers switch versions in flight, they also
report where they switched. A worker can lie about that, or try several positions and submit the best result.

## Measurement

`rollex bench forgery --experiment segments`, three seeds. [The threat model](../docs/threat-model.md#segments) has the table.

- A lie is an ordinary forgery, and all 48 liars were banned. Each first got 9.4 samples trained on, about what a uniform 8%
  draw allows other forgers. So the screen does little against weights that are only a version or two older than claimed.
- The grinder tries every position of one switch to each later version. That altered 0.40% of all trained samples, for a reward
  bias of 0.006, and no grinder was banned. Final accuracy was 65.1, 74.8 and 73.1%, against 69.5, 76.2 and 74.4% with the liars.
  Three seeds cannot separate those.

The gain is small here because the seed fixes the noise, and neighbouring versions rarely disagree within 23 tokens. That does
not carry over: after the first differing token, two long samples are different samples. I did not measure a long one.

Those grinders waited two steps for newer versions. Once standby idled slow machines more strictly, they got few leases, and only
0.25 altered samples each were trained on; halving the fleet gave 0.42. The benchmark's grinder now takes as long as an honest
worker, and gets 4.7.

## Options, none of which is built

| Design | Cost |
|---|---|
| The ledger fixes the switch positions | A worker would idle, or hold old versions, until each sequence reached its position |
| A switch only at multiples of some token count | It divides the choices by that count, but the sequences of a batch are at different positions, so it needs two versions in memory |
| Compare each worker's rewards with its groups' | It cannot justify a ban, and needs many samples of each worker |

So grinding is limited only by the grinder's compute within the version window, and the threat model says so.
