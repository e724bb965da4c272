# A verifier that restarted with a fault banned honest workers once its controls' weights had expired

**Found by** a model developer, while looking for other forms of [a cleared record of a fault](bug-peer-pass-clears-lenient-record.md).

**How it showed.** Cell 1's gateways and only verifier were stopped while cell 0 published 25 versions. The verifier returned with a fault in every audit, and banned 6 honest workers.

**Cause.** Pending samples replaced controls whose payloads were deleted, but a passed sample whose weights had expired counted as no sample at all, as at the start of a run.

**Fix.** Such a sample counts as a deleted control. In the same case, the verifier exited and banned nobody.

**Cost.** After such a pause, a healthy verifier can [exit on pending forgeries](bug-pending-forgeries-end-verifier.md), as it can after payloads are deleted.

**Left.** Pending controls end a verifier only if two of them fail. With fewer than three workers it still bans, unless the ledger has a failure of controls on record, which any verifier's pass clears.
Keeping that record would make a healthy verifier exit on a lone forger at every start.

**Tests.** `test_pending_samples_replace_controls_whose_weights_have_expired` and the expected failure `test_faulty_verifier_with_one_pending_control_bans_nobody` in
tests/integration/verifier/test_confirmation.py, and tests/reproductions/verifiers/expired_controls_allow_bans.py.
