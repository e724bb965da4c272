# One verifier banned honest workers although its peer was back

**Found by** an independent model tester of cells and histories.

**How it showed.** One of two verifiers was paused for 10 s while the other had a backlog. After it had resumed, the other's scorer became faulty,
and 4 to 7 of 7 honest workers were banned with no second opinion.

**Cause.** A verifier was told that it was alone when it took its checks, and acted on that for as long as they lasted.

**Fix.** After a mismatch that it would confirm itself, a verifier waits for a poll that starts later. If it is no longer alone, it reports a suspicion.
That poll waits while the verifier reaches no store, so an overclaim is reported as a suspicion before it, as a mismatch already was. The worker's samples are held meanwhile.

**Rejected.** The ledger could treat such a `fail` as a suspicion, but P4c promises that every `fail` is a ban.

**Left.** A report that the network delays after that poll still bans. No other verifier was available after its mismatch.

**Cost.** A sole verifier's ban takes one more poll, about 0.1 s, and it may score an overclaimed sample once more.

**Tests.** `test_check_from_a_time_alone_bans_nobody_once_another_verifier_is_back` and `test_only_verifier_holds_the_workers_samples_until_it_can_ban` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/stale_sole_verifier_flag_bans_workers.py.
