# A faulty verifier kept giving 0 to samples without a claim

**Found by** independent model testers of the verifiers, as a lead. A model developer reproduced it.

**How it showed.** Five of seven workers claimed no score, and both scorers returned 0 for 15 s. The trainer got 249 wrong rewards, 242 of them from after the verifier's first mismatch.
With one faulty verifier, it got 221.

**Cause.** A mismatch delayed only the ban. The verifier's other scores were reported as usual, and one whose mismatches its peer refuted never ran controls.

**Fix.** After an overclaim, a score that is no higher and that no claim confirms waits until the verifier gives a higher score or its controls end. It is then computed again.
The two cases had 7 and 2 wrong rewards, all from before the first mismatch. Waiting for the controls alone would let [one forger stop training](bug-control-search-holds-slot.md).

**Cost.** Those samples are scored twice.

**Left.** Before a claim contradicts it, nothing shows the fault. Only a second verifier's score of every unclaimed sample could.

**Tests.** `test_faulty_scorer_gives_no_low_reward_to_a_sample_without_a_claim` in tests/integration/verifier/test_confirmation.py, whose last case is expected to fail,
and tests/reproductions/verifiers/unclaimed_samples_get_zero.py.
