# One key stops a relay, or takes a gateway's egress

**Open.** Found by an independent model tester of weight delivery.

**How it showed.** With eight unread streams and 40 requests, one key made a relay send nothing for 70 s. By rotating through the listed files, one took four fifths of a capped gateway. Requests for an index ran at 150 times the cap.

**Cause.** A relay fetches with the last reader's token, in 32 slots that have no limit for each worker. The share of two copies is counted for 64 files, and a manifest lists more. An index is neither paced nor charged.

**Fix to try.** Limit each worker's pending fetches and its bytes per step over all files, refuse an excess request instead of queueing it, and pace indexes. The HTTP servers of relays and the dashboard also need the gateway's bound on idle connections.

**Expected failures.** Two tests in `tests/unit/weights/test_readers.py`.
