# One verifier's errors rejected an underclaim that another had scored

**Found by** an independent model tester of the verifiers.

**How it showed.** With one of two scorers raising errors, 20 of 31 samples whose claim was below the true score were rejected.

**Cause.** An underclaim passed only if it was the last verdict of its check. The ledger did not keep its score, and the other verifier's third error ended the check.

**Fix.** The ledger keeps the score. When no attempt is left, the lowest such score is the reward, unless a verifier has reported an overclaim. The same case rejected no sample.

**Cost.** A scorer that is too high decides alone while the other one has only errors, as a sole verifier does. The sample waits for the three errors, and can expire meanwhile.

**Tests.** `test_underclaim_passes_if_the_other_verifier_has_only_errors` in tests/unit/exchange/test_faulty_verifiers.py, and
tests/reproductions/verifiers/underclaim_beside_faulty_peer.py.
