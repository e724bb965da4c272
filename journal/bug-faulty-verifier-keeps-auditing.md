# A verifier that had found itself faulty went on

**Found by** an independent model tester of the verifiers' fixes.

**How it showed.** One verifier doubted every audit, and logged that it was faulty. While its peer was paused for 45 s, 4,752 honest samples were rejected.

**Cause.** The test with a forged copy only turned that verdict into an error, and a sole verifier skipped it.

**Fix.** Every doubt gets the test. If the copy is doubtful too, the verifier runs its controls, and exits without a verdict if none passes. The copy alone is no
proof: logits that overflow make both doubtful on every verifier. One that fails the test while it contradicts a peer's mismatch exits after its report,
which uses up its attempts, so that the peer confirms at once.

**Left.** Without controls, its doubts still reject samples. After a restart, a lenient verifier passes forgeries again until the next dispute.

**Cost.** One more audit for each doubt of a sole verifier.

**Tests.** `test_only_verifier_rejects_a_doubted_sample_only_if_it_passes_its_controls` and `test_verifier_that_passes_a_known_forgery_exits` in
tests/integration/verifier/test_confirmation.py, and tests/reproductions/verifiers/doubting_verifier_rejects_samples.py.
