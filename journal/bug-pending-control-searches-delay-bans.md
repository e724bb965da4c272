# Searches for pending controls delay bans

**Found by** an independent model tester of the verifiers.

**How it showed.** With `payload_limit_mb = 0` and six score forgers in a cell, all were suspected and none was banned after 22 to 28 s, in 2 of 10 runs.
Start one of the cell's two verifiers 2 s late.

**Cause.** The later verifier has passed no check, and holds hundreds of confirmations. Each calls `_find_pending_controls` under `_search_lock`, with its own deadline.
An audit waits for that lock while it holds the only slot, so no control or rescore runs.

**Partial fix.** A check that holds a slot searches for pending controls without the lock. Once it frees the slot, one passed control ends all queued searches.
The other searches for pending controls have their own lock, because a verifier that had become the sole scorer awaited the shared one in its slot. Only the unit test has shown that wait.

**Result.** Four reruns each banned all 12 forgers and no honest worker, with no exit. That is too few to show a change from 2 of 10.
In one, an audit was searching in its slot, with rescores queued, 18 s after the restart.

**Cost.** Up to one more concurrent search per slot, and one per verifier.

**Open.** If no control passes, the confirmations still search in sequence; they could share one search and its deadline.
An audit or a sole verifier's rescore whose pending controls all fail keeps its slot for its 20 s of retries. Releasing it would let a scorer that is probably faulty decide rewards,
and move the repeat [to another process](bug-repeat-runs-in-another-process.md).

**Test.** `test_queued_searches_for_pending_controls_do_not_delay_bans` in tests/unit/verifier/test_controls.py. Its case without an honest sample is an expected failure,
as is `test_audit_whose_pending_controls_fail_does_not_block_rescores` in tests/integration/verifier/test_confirmation.py.
