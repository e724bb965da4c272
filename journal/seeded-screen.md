# The seeded screen

## Problem

With uniform 8% checks a forger gets about 9 samples trained on before its ban. The target was a tenth
of that with no more re-execution. The prototype's screen, the largest margin by which another token
beats the claimed one, caught only 58% to 69% of pasted solutions and best-of-8 samples at 1% to 2% of
honest ones flagged, and could not see false log-probabilities.

## The statistic

An honest sample has a margin because the learner's weights have moved. But the sample says how far
they moved: it carries its token's old probability. So recompute the margin with the claimed token at
its claimed probability and the rest rescaled. When the choice was between two tokens, as it mostly is,
that cancels the drift. A forger that reports true probabilities gains nothing from the correction, and
one that lies about them opens a gap in log-odds, which is the third statistic.

Percent of pasted solutions caught with 1% of honest samples flagged, thresholds fitted in-sample, for
two arithmetic seeds and the stack task:

| Lag | Plain margin | Corrected margin |
|---|---|---|
| 0 | 100, 100, 100 | 100, 100, 100 |
| 1 | 83, 81, 90 | 98, 97, 100 |
| 2 | 68, 53, 78 | 89, 86, 98 |
| 4 | 26, 33, 40 | 69, 71, 93 |

The correction is worse on old weights (6% against 19% at lag 2), since such a sample is consistent with
itself. The gap catches those (41%). For the gap I tried the maximum and the root mean square over tokens.
The maximum caught none of the shifted log-probabilities on the stack task at lag 4, the other 79%.

## What each part gains

`rollex bench forgery` with parts removed, three seeds, `screen_rate` 2%. The total is over the first five
kinds. The uniform rows are from the final code.

| Defense | Total trained on | Old weights | Evader | Burst | Expired |
|---|---|---|---|---|---|
| Uniform 5% | 4,918 | 16.4 | 8.2 | 17.9 | 0.02% |
| Uniform 8% | 2,792 | 8.4 | 7.7 | 5.9 | 0.02% |
| 5%, and 3% ranked by risk | 2,264 | 8.1 | 6.6 | 2.9 | 0.02% |
| + plain margin | 814 | 3.7 | 5.3 | 0.8 | 1.1% |
| + gap | 69 | 1.4 | 4.2 | 0.8 | 5.6% |
| + corrected margin | 20 | 2.0 | 3.3 | 0.4 | 1.9% |
| The whole screen with no ranked checks and no cap (8.7% re-executed) | 21 | 1.6 | 3.3 | 0.2 | 0.16% |

Ranking by risk is worth little here, because every forger has the same history as every honest worker.
734 of the 814 are false log-probabilities.

## The cost that I first missed

My first result was a reduction of 128, and I had not counted expiry. At 2% the floor, the false alarms
and the forgers' own suspicions exceed 8% while forgers arrive. Checks queue, honest samples wait behind
them, and 1.9% expire. The last row shows that the queue is the cause, not the withholding.

| `screen_rate` | Honest flagged | Re-executed, worst seed | Expired | Reduction | Evader |
|---|---|---|---|---|---|
| 2% | 2.4% | 7.97% | 1.9% | 140 | 3.3 |
| 1.5% | 2.0% | 8.11% | 2.9% | 107 | 3.7 |
| 1% | 1.5% | 7.68% | 0.5% | 103 | 5.9 |
| **1.5%, with the three changes below** | 1.7% | 8.00% | 0.5% | 80 | 4.6 |

- The screen flagged half a point more than it was asked to. A linearly interpolated quantile of n values
  is exceeded about 1/n too often, and there are three. The Weibull method removes that.
- The benchmark's verifier could exceed its cap. Its first version earned capacity per acknowledged sample
  and deadlocked, because samples that wait for checks stop admission. I lent it one check per round, which
  added up to 8.11%. It now borrows only in a round with no new sample.
- The plain margin's share of the false alarms went from 20% to 35%, because the evader passes the corrected one.

Those were tuned on seeds 0 to 5. Seeds 6 to 8, run once afterwards, gave a reduction of 91, 1.5% flagged
and 0.35% expired; seeds 3 to 5 gave 73, 1.4% and 1.2%.

## Thresholds

Fixed thresholds do not carry over: the gap's 99th percentile is three times higher on the stack task.
Flagging the worst 2% of each claim would let a burst of forgeries use up the budget. So thresholds are
quantiles over re-executed samples, which no forger can add to. Those are too few for a quantile per lag,
but all three statistics grow about linearly with it, so they are divided by lag + 0.25.

## Not built

I expected to need the ledger to hold back all of a worker's claimed samples when one is flagged. The
burst forger gets 0.5 samples in without that, and a large honest worker would be held at nearly every claim.
