# Five unit tests assumed that their process never stalls

**Found by** a model's review of the tests. It reran unit tests with `time.monotonic` jumping by 1.2 s at one call, as in a
garbage collection or on a busy machine. Four failed that way, and the fifth was found by reading. None was seen to fail without a jump.

| Test in tests/unit/ | Cause | Fix |
|---|---|---|
| `gateway/test_listener.py::test_silent_connections_evict_only_each_other` | After 70 ms, the listener accepts all four active connections in one batch, before the silent ones connect | One accept per batch |
| `weights/test_slow_sources.py::test_slow_relay_fails_only_if_the_gateway_is_faster` | A stall counts as the relay's time | Virtual time |
| `transport/test_rpc.py::test_silent_server_fails_calls_and_holds_bounded_memory` | The silence timeout of 0.2 s also bounds the TCP connect | The loop's clock is frozen during the connect |
| `transport/test_rpc.py::test_slow_call_blocks_no_other_and_outlasts_the_silence_timeout` | The same, with 0.75 s | The clock is frozen until the first reply |
| `metrics/test_usage.py::test_the_page_tables_of_an_executed_child_are_not_read` | It gave the monitor 1 s | It waits for two samples |

The assertions are unchanged. Each test passes with the jumps, and fails with a bug planted in the code that it tests.
