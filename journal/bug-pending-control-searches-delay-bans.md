# Searches for pending controls delay bans

**Found by** an independent model tester of the verifiers.

**How it showed.** With `payload_limit_mb = 0` and six score forgers in a cell, all were suspected and none was banned after 22 to 28 s, in 2 of 10 runs.
Start one of the cell's two verifiers 2 s late.

**Cause.** The later verifier has passed no check, and holds hundreds of confirmations. Each calls `_find_pending_controls` under `_search_lock`, with its own deadline.
An audit waits for that lock while it holds the only slot, so no control or rescore runs.

**Partial fix.** A check that holds a slot searches for pending controls without the lock. Once it frees the slot, one passed control ends all queued searches.

**Result.** Four reruns each banned all 12 forgers and no honest worker, with no exit. That is too few to show a change from 2 of 10.
In one, an audit was searching in its slot, with rescores queued, 18 s after the restart.

**Cost.** Up to one more concurrent search per slot.

**Open.** If no control passes, the confirmations still search in sequence; they could share one search and its deadline. A verifier that becomes the sole scorer
meanwhile awaits the lock in its slot, in `find_controls`. An audit whose pending controls all fail keeps its slot for its 20 s of retries.

**Test.** `test_queued_searches_for_pending_controls_do_not_delay_bans` in tests/unit/verifier/test_controls.py. Its case without an honest sample is an expected failure.
