# A test's load task outlived its cancellation

**Found by** `test_moved_worker_repeats_its_reveal_and_its_ban_stops_no_step_and_is_backed_up`, once.

**How it showed.** The test wrote its backup and then hung. Its cluster was healthy, and one of the test's own workers was still submitting samples 14 minutes later.

**Cause,** inferred and not reproduced. `RawWorker.close` used `asyncio.wait_for`, which on Python 3.11 loses a cancellation that coincides with the result. `stop_load` then waited for that task.

**Fix.** `close` uses `asyncio.timeout`, and `stop_load` repeats the cancellation until each task has ended. No assertion changed.

**The worker's two uses,** checked by reading. After `send_goodbye`, `Worker.run` ends whether or not it was cancelled, and signals set an event instead of cancelling it.
In `rollex doctor`, a Ctrl-C that coincides with the pong would only let the remaining checks run.
