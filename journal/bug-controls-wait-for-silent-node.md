# With a node unreachable, forgers stopped training through a sole verifier's controls

**Found by** an independent model tester of trust. It was a regression from [the controls](bug-021-one-verifier-bans-workers.md).

**How it showed.** One follower was paused, and a new key forged every 3 s. There were 5 steps in 60 s instead of 55.

**Cause.** Each read of control payloads first asked every node for its status, which takes 1 s if one is silent. The verifier held its slot meanwhile.

**Fix.** It reads the controls whose payloads the ledger has not deleted, which needs no status. Only if there is none does it look in the bundles, as before.

**Tests.** `test_controls_do_not_wait_for_the_status_of_a_silent_node` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/controls_stall_sole_verifier.py.
