# The test of a delayed move failed after a pause of 0.2 s

**Found by** a model that ran the integration tests while pausing their processes at random.

**Cause.** The test slept until about 0.58 s after a sample had started, and asserted that the worker had not moved yet. The worker correctly moves after about 0.75 s. A full garbage collection in a pytest process takes 0.26 s.

**Fix.** The test waits for the move, and asserts that it took over 0.6 s. With a pause of 0.26 s at the gateway's start, the old test fails 5 of 5 runs and the new one none. With `DRAIN_TIMEOUT_S = 0`, the new one fails 5 of 5.

**Test.** `tests/integration/worker/test_rebalancing.py::test_unanswered_request_delays_a_move_and_is_repeated_after_it`.
