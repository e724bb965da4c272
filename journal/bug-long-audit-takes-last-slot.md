# A long audit was copied to every one-slot verifier

**Found by** an independent model tester of trust.

**How it showed.** With two verifiers of one slot each, an audit of 40 s made a step of 3 s take 37 s.

**Cause.** The ledger cannot tell a long audit from [a verifier that hangs](bug-051-stalled-verifier-stops-training.md), so it copied the audit to the other one.

**Open.** Two attempts failed.

1. Sparing the last slot from all of a verifier's audits held several workers when it hung: 5 steps in 45 s instead of 14.
2. Sparing it for two minutes from the audits of the oldest assignment, unless they held most workers, cut the longest step to 4 to 8 s. It was reverted.
   An independent model tester of verifiers found that a hung verifier then left a run with one worker 2 steps in 50 s instead of 24.
   With two workers, 880 honest samples expired instead of none, so an exception for a single worker would not be enough.
   After the revert, the case with one worker had 19 steps in 40 s.

**Tests.** `test_long_audit_leaves_the_last_slot_of_the_cell_to_other_checks` in tests/unit/exchange/test_faulty_verifiers.py is expected to fail.
`test_last_slot_gets_the_audit_of_a_hung_verifier` sends the same commands, so a fix needs verifiers to report progress within an audit.
The scripts are long_audit_fills_all_slots.py and hung_verifier_holds_only_worker.py in tests/reproductions/verifiers/.
