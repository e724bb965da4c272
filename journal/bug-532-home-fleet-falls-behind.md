# The machines of `home` got no new weights

**Found by** a model developer, in [a comparison with 0.7.0](cost-of-fixes.md#home-7b-home-collusion-and-one-more-pair-of-exhaustion).

**How it showed.** On `04d0b971`, one run of `home` and three of `home-7b` ended with no value for a headline metric. Beside them 0.7.0 reached 0.958 and 0.933 to 0.940, with a mean token lag of 1.4.

```
rollex bench run benchmarks/workloads/home.toml --set duration_s=152 --set measure_from_s=70 --set measure_until_s=150
```

| Commit, one valid run each on 16 cores | Token efficiency | Mean token lag | `idle_stale_weights` |
|---|---|---|---|
| `a39effcb` | 0.525 | 3.73 | 0.207 |
| `aae0f73c` | 0.560 | 3.71 | 0.180 |

A run of full length acknowledged almost nothing from version 5 on. No test or measurement had run `home` since the change that caused it.

**Cause.** The fix of [bug 289](bug-289-one-key-takes-egress.md) paced every request for an index, and a worker needs the index before any peer can help it.
The benchmark scales weights and egress by 0.0005, and not indexes. So 3,000 indexes needed more of its egress than a step has. At real sizes each would still wait for its turn behind chunks, for up to 2.5 s; that was not measured.

**Fix.** A worker's first two requests for an index are not paced, as none was in 0.7.0. They are still charged, and further ones are paced.

| Side by side on a busy machine, one valid run each | Mean token lag | A version reaches half of the machines; 99% |
|---|---|---|
| `6159395c` | 1.24 | 14.9 s; 28.7 s |
| With the fix | 1.21 | 14.6 s; 27.7 s |

The short window leaves a token efficiency of only 0.45 and 0.44. Full runs are in [the costs](cost-of-fixes.md) and [the workloads on 0.8.0](workloads-on-0.8.0.md).

**Cost.** Each key can take two copies of each listed index beyond the egress cap.

**Test.** `test_repeated_index_is_paced_and_counts_towards_the_share`.
