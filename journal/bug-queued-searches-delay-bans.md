# Searches for controls delay bans in a cell that is cut off (open)

**Found by** an independent model tester of the verifiers (tests/reproductions/verifiers/queued_searches_delay_ban.py).

**How it showed.** One or two of three forgers were confirmed within 25 s, against all three within 1 s in a connected cell. They were banned after the outage.

**Cause.** It is a cost of running controls before every ban. Each confirmation searches in turn, and a search whose read timed out is never reused.

**Not fixed.** Sharing a failed search among all confirmations was rejected: one lost read would let a faulty verifier ban many honest workers. Sharing it for one worker has not been tried.

**Test.** `test_queued_overclaims_wait_for_only_one_failed_search` in tests/unit/verifier/test_controls.py, expected to fail.
