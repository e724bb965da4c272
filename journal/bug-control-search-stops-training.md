# A search for controls was repeated for each sample

**Found by** an independent model tester of trust. It was a regression from [the longer search](bug-controls-are-skipped.md).

**How it showed.** Where honest workers claimed few scores, a fault of 2 s on one verifier, or one forger, left 0 to 3 steps in the next minute instead of 55.

**Cause.** Each disputed or failed rescore read up to 4,096 payloads while it held a slot. Only a refutation that had found a control was rate-limited.

**Fix.** That limit also follows a search without a result. A ban reuses the last search for ten times its duration, but runs the controls again.
A search whose read failed is not reused, since one slow read would then allow many bans. The same cases had 52 and 50 steps.

**Tests.** `test_refutations_share_one_search_that_finds_no_controls` and `test_overclaims_share_a_recent_search_for_controls` in tests/unit/verifier/test_controls.py.
