# Searches for pending controls delay bans

**Found by** an independent model tester of the verifiers.

**How it showed.** With `payload_limit_mb = 0` and six score forgers in a cell, all were suspected and none was banned after 22 to 28 s, in 2 of 10 runs.
Start one of the cell's two verifiers 2 s late.

**Cause.** The later verifier has passed no check, and holds hundreds of confirmations. Each calls `_find_pending_controls` under `_search_lock`, with its own deadline.
An audit waits for that lock while it holds the only slot, so no control or rescore runs.

**Open.** No fix was tried. The confirmations could share one search and its deadline, and an audit could search before it takes its slot.

**Test.** `test_queued_searches_for_pending_controls_do_not_delay_bans` in tests/unit/verifier/test_controls.py.
