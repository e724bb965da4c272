# A key whose samples were all rejected moved the mean payload size

**Found by** the [search with and without a hostile key](liveness-search.md), seed 67.

**How it showed.** A key with 64 slots delivered 473 payloads of six times the usual size before it was throttled. `mean_payload_size` ended 2.3 times as high, where the bound is 2.

**Cause.** Each acknowledged payload entered that mean, and a rejection did not take it back.

**Fix.** The payloads of a worker with many rejections (`is_credible`) do not enter the mean. That seed now ends at 1.53 times, from the payloads that came while the key was still credible.
Clipping at twice the mean was not built: it would underestimate payloads of uneven sizes, and the disk limit relies on this mean.

**Test.** `test_rejected_payloads_change_the_mean_size_within_bounds` in tests/random_commands.

**Cost.** Such a worker's pending payloads are estimated at the others' size. Once acknowledged, they count toward the disk limit with their real size, as before.
