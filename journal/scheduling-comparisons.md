# Split groups, streaming seals and K

## Method

`rollex bench run benchmarks/workloads/beacon.toml` with one change each (`--set learner.max_lag=2`
and so on), one run per row, each on its own 8-core virtual machine. Eight cores are too few for the
driver: its p99 scheduling delay was 96 to 274 ms, so **these runs are void** and their latencies mean
nothing. Token accounting is barely affected. The driver's own delay cost at most 0.14% of tokens, and
the first row is 0.6 points below a valid run on 32 cores (0.979). No run broke a promise.

| Variant | Token efficiency | Aged out | Long-sample yield | Laptop yield | Mean lag |
|---|---|---|---|---|---|
| **Split groups, streaming, K = 4** | **0.973** | 1.5% | 0.962 | 0.977 | 2.0 |
| Whole group to one worker | 0.905 | 4.8% | 0.852 | 0.668 | 2.5 |
| One seal per step | 0.964 | 2.7% | 0.937 | 0.970 | 2.7 |
| K = 2 | 0.889 | 9.5% | 0.680 | 0.873 | 1.7 |
| K = 2, one seal per step | 0.728 | 25.9% | 0.363 | 0.736 | 2.0 |
| K = 8 | 0.991 | 0.1% | 0.997 | 0.992 | 2.0 |

## Whole groups against split groups

The whole-group scheduler is commit `a3ca28c`. A laptop needs about four minutes for eight samples,
and the window is under two and a half, so the rest of its group ages out. The throttle then takes it
for a withholder, which accounts for another 3.0% of tokens. Even with that given back, whole groups
lose about four points, and they favor fast machines and short samples. Split groups stay.

## One seal per step against streaming

Streaming gives every sample one more step in which to be sealed. At K = 4 that is worth one point of
efficiency and 0.7 of lag. At K = 2 it is worth 16 points. The ledger supports both, and the trainer
chooses.

I expected a mean lag near 0.65 with streaming, as the design's model gave. It is 2.0. A sample starts
on weights that took about 8 s to arrive, takes 19 s on average, and then waits for the slowest of its
eight. Claiming incomplete groups would cut that last wait, but a GRPO advantage needs the group. The
published ablation shows no loss up to lag 4, so complete groups won. A trainer that prefers fresh
samples passes `allow_partial`.

## K

K = 2 misses the 0.92 goal and is biased against long reasoning. K = 8 gains 1.8 points over K = 4 at
the same mean lag: only 2.8% of its samples are older than 4. The default stays 4, because that is
where the evidence on learning quality is, but a run with long samples should try 8 first.
