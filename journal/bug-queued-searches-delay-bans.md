# Searches for controls delayed bans in a cell that was cut off

**Found by** an independent model tester of the verifiers (tests/reproductions/verifiers/queued_searches_delay_ban.py).

**How it showed.** One or two of three forgers were confirmed within 25 s, against all three within 1 s in a connected cell. They were banned after the outage.

**Cause.** Each confirmation searched for controls in turn, and its read of samples waited for the root until it timed out.

**Fix.** That read [no longer needs the root](bug-slow-read-allows-ban.md). All three were confirmed within 1.2 s.
Sharing a failed search was rejected: one lost read would let a faulty verifier ban many honest workers.

**Test.** `test_controls_need_only_the_cell_and_the_verifiers_role` in tests/integration/verifier/test_confirmation.py.
