# A peer's pass restored trust in a scorer that was too high

**Found by** an independent model tester of the verifiers.

**How it showed.** With `payload_limit_mb = 0`, one of two verifiers gave 1 to every answer and exited. Its healthy peer stopped, and the faulty one restarted.
Three runs trained on 685, 1,053 and 1,859 wrong rewards. A fourth had none, because its controls were not deleted.

**Cause.** Any verifier's pass cleared [the ledger's record of the exit](bug-lenient-verifier-without-controls.md).

**Fix.** The record stays. An underclaim with that score or more counts only if a verifier process that scored it has passed a lower score since the last such exit.
Two runs of the same case had no wrong reward. Status, which said `ok` while underclaims were queued again, now says `degraded` and names the cause.
A verifier that finds itself too high while it refutes an overclaim now sets the record too.

**Rejected.** Letting only a verifier that registered after the exit clear the record fails when the healthy peer restarts, or the operator adds one.
If the faulty verifier never returns, it would also leave the peer distrusted.

**Cost.** After one such exit, each new verifier process of that cell needs one lower pass before those underclaims count. If a later task has no reward below the recorded score,
its underclaims expire.

**Tests.** `test_verifier_that_was_too_high_is_not_believed_after_its_peers_pass` in tests/integration/verifier/test_confirmation.py,
`test_low_pass_restores_trust_only_in_the_verifier_that_reported_it` in tests/unit/exchange/test_faulty_verifiers.py, and tests/reproductions/verifiers/peer_pass_clears_high_scorer.py.
