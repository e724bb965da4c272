# The test of `bench saturate` assumed a batch within 4 s

**Found by** a CI run on a busy machine, where `consumed_per_s` was 0.

**Cause.** Samples were acknowledged, but no further batch was sealed within the 4 s measurement. With six benchmarks at once, 17 of 18 runs gave 0, on three commits alike.

**Fix.** The test measures for 16 s, and then 64 s, if nothing was consumed. Every run must still have no error.

**Test.** `tests/integration/saturate/test_saturate.py::test_benchmark_reports_its_figures_and_removes_its_data`.
