# One forger stopped two verifiers for a whole search for controls

**Found by** an independent model tester of verifiers. It was a regression from [running controls before every ban](bug-bans-despite-controls.md).

**How it showed.** With two one-slot verifiers, links of 40 ms and honest workers that claimed no score, one forger made a step take 17 to 23 s instead of 2 to 4 s.

**Cause.** Each verifier read up to 4,096 payloads, 32 at a time, while it held its slot.

**Fix.** A confirmation waits for the search without a slot, and does not count as an open rescore meanwhile. One search runs at a time. The longest step of the same case was 2 s.
A shorter search would miss rare claims, and larger reads would time out. Both would allow honest bans.

**Cost.** A faulty verifier scores other samples until its search ends. A sole verifier therefore still keeps its slot, since no other one has supported its score.

**Test.** `test_search_for_controls_of_a_confirmation_delays_no_other_check` in tests/integration/verifier/test_confirmation.py.
