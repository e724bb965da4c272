# The documented restore revived a revoked invite of an imported account

**Found by** an independent model tester of the operator's tools.

**How it showed.** Back up, import an account, revoke its invite and ban it. After a restore, the revocation and the ban could not be repeated, since the ledger knew neither.
The repeated import then created an active invite, and a waiting machine enrolled with the imported reputation.

**Cause.** A restore suspends only the invites in the backup, and an import derives the same code again.

**Fix.** From a restore until the first `invite resume`, an import creates suspended invites, and the revocation of an unknown code is recorded. The guide has imports first.
The ban of an unknown account is still refused, since that is also what a mistyped name looks like.

**Cost.** A machine whose import was lost waits for `invite resume` too.

**Tests.** `test_import_after_a_restore_does_not_undo_a_repeated_revocation` in tests/unit/exchange/test_restart_points.py, and the test before it, which now also requires the wait;
tests/reproductions/operator/import_revives_revoked_invite.py.
