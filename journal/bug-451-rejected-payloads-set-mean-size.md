# A key whose samples are all rejected moves the mean payload size (open)

**Found by** the [search with and without a hostile key](liveness-search.md), seed 67.

**How it shows.** A key with 64 slots delivers 473 payloads of six times the usual size before it is throttled. `mean_payload_size` ends 2.3 times as high, where the bound is 2.

**Cause.** Each acknowledged payload enters that mean unclipped, and a rejection does not take it back.

**Not fixed.** Clipping at twice the mean, as the other averages do, was considered and not built. It would underestimate payloads of uneven sizes, and the disk limit relies on this mean.

**Test.** `test_rejected_payloads_change_the_mean_size_within_bounds` in tests/random_commands, which is expected to fail.
