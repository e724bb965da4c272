# An audit that was never assigned erased an honest worker's trust

**Found by** an independent model tester who ran the history check for the release. It was seen once, as `lost_trust`.

**How it showed.** One verifier was killed, and the other failed every audit. The audit of a sample that the screen had withheld was never assigned, and expired nine versions later. Its worker was then audited as a newcomer.

**Cause.** Drawn audits and confirmations come first. A queued audit is retained only while no verifier is responsive, and one that ends without a result forfeits all credit, so that a forger gains nothing by overloading the verifiers.

**Open.** No fix has been tried.

**Test.** `test_audit_that_no_verifier_has_taken_keeps_the_trust` in tests/unit/exchange/test_audit_retention.py, which is expected to fail.
