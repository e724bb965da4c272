# An exception ended a background task in a healthy process

**Found by** a model's review of the design. No input that raises one is known, except an `OSError` from the worker's measurements.

**Cause.** Nothing awaited these tasks, so the duty ended without a log line.

| Task | Effect | After the fix |
|---|---|---|
| The gateway's listener | No new connection was served | Logs the error and restarts after 1 s |
| A worker's mesh membership and uploads | No weights until the next connection | The same; the gateway stays connected |
| The tracker's mesh repair | Peers got no new links | The same |
| The local supervisor's monitor | No child was restarted, and a stop hung | The same |
| A server's check for retired secrets | Such connections stayed open | The next check is scheduled first |
| A worker's pause check | Pauses were ignored | The worker pauses while the check fails, and its status has the error |
| A worker's memory check | `--max-memory-mb` was ignored | The worker exits with the error |

The worker's status file and display restart too.

**Cost.** A machine on which the owner's limits cannot be checked does no work.

**Tests.** tests/unit/test_background_tasks.py.
