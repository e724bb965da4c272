# A rotation from an old copy of `fleet/` locked out every worker

**Found by** an independent model tester of the operator's tools.

**How it showed.** After two rotations, the operator went back to the copy and rotated from it. Workers logged "the operator has retired manifest key 1".

**Cause.** A manifest key's generation was that of the local file plus one.

**Fix.** It is also at least the Unix time in ms. A refusal would have left the operator without any usable credentials.

**Limits.** A copy from before `prepare-root` lacks the signing key, so the guide now says to refresh the copy.

**Tests.** `test_workers_accept_a_rotation_from_a_copy_that_predates_two_others`, and tests/reproductions/operator/outdated_fleet_copy_locks_workers_out.py.
