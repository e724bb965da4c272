# A flaky score above the claim became a reward

**Found by** an independent model tester of trust.

**How it showed.** One of two verifiers gave 1 in a tenth of its calls, and 51 of 2,980 trained rewards were wrong.

**Cause.** Only a score below the claim was repeated.

**Fix.** Under a deterministic scorer, any score that differs from the claim is repeated.

The same wrong score twice in a row was still accepted, for 3 of 2,836 rewards, until [a later fix](bug-score-above-claim-is-trained-on.md).

**Cost.** An underclaim is scored twice.

**Test.** `test_rescore[underclaim that does not reproduce]` in tests/unit/verifier/test_verdicts.py.
