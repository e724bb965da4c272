# A failed audit banned nobody after an unrelated ban was lifted

**Found by** an independent model tester of the recorded limits.

**How it showed.** A verifier was paused with a forgery's audit. The operator banned the worker and lifted the ban.
The verifier then reported the failure, and there was no ban and no evidence.

**Cause.** Every lift exempted all of the worker's earlier samples. That exists so that a second failed audit from the
same burst does not undo an operator's pardon, but it also applied when the operator had seen no verdict at all.

**Fix.** From rules version 5, only the lift of a verdict's ban exempts samples. The operator's bans also leave audits
pending ([the account ban's bug](bug-020-account-lift-readmits-forger.md)).

**Test.** `test_failed_audit_bans_after_the_lift_of_an_unrelated_ban` in tests/unit/exchange/test_overlapping_bans.py.
