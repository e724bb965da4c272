# The machines of `home` fall behind on weights

**Open.** Found by a model developer, in [a comparison with 0.7.0](cost-of-fixes.md#home-7b-home-collusion-and-one-more-pair-of-exhaustion).

**How it showed.** On `04d0b971`, one run of `home` and three of `home-7b` ended with no value for a headline metric. Beside them 0.7.0 reached 0.958 and 0.933 to 0.940, with a mean token lag of 1.4.

```
rollex bench run benchmarks/workloads/home.toml --set duration_s=152 --set measure_from_s=70 --set measure_until_s=150
```

| Commit, one valid run each on 16 cores | Token efficiency | Mean token lag | `idle_stale_weights` |
|---|---|---|---|
| `a39effcb` | 0.525 | 3.73 | 0.207 |
| `aae0f73c` | 0.560 | 3.71 | 0.180 |

Neither broke a promise, and the logs of the second have no traceback. The short window lowers the efficiency by itself, and 0.7.0 was not run with it.

**Cause.** Not found. Most machines seem to get no new version, so training would stop once all are stale. `abuse`, `collusion` and `exhaustion` pass.
Unlike them, `home` and `home-7b` have scarce bandwidth, upload caps and one resident version. With 100 machines and the same egress, the first version reached all of them in 8 s.

**Expected failure.** None yet.
