# A faulty sole verifier banned honest workers once its controls had expired

**Found by** an independent model tester of trust, with two cells.

**How it showed.** Cell 1's only verifier began to fail every audit. It exited on its [controls](bug-021-one-verifier-bans-workers.md) 12 times, while cell 0
went on publishing. After about a minute it banned 6 of 6 honest workers.

**Cause.** Each restart counted as an assignment, so the pending audits expired, and with them the weights of every sample that had passed.
A verifier that found no control went on to ban, as it must at the start of a run. Nothing remembered the exits.

**Fix.** A verifier reports failed controls before it exits. Until an audit passes in that cell, a sole verifier that has no passing control exits instead of
banning. The report also resets the assignment counts, so the pending audits stay and cost no trust.

The same tester then showed it for a scorer that gave 0 to everything: newcomers' samples of reward 0 passed and became its controls, and 65 of 76 honest workers were banned.
A scorer's control now needs a reward above the score of the failed sample. The ledger remembers that score until a rescore passes with a higher one.

**Rejected.** The ledger could keep a few passed audits with their weights at all times, but that costs disk space in every healthy cell.

**Cost.** After such an exit, a healthy sole verifier that meets a forgery before any honest sample may exit too.

**Tests.** `test_verifier_that_failed_its_controls_needs_a_pass_to_ban_without_them` and `test_samples_of_reward_0_do_not_let_a_scorer_that_gives_0_ban` in tests/integration/verifier/test_confirmation.py,
`test_exits_on_failed_controls_cost_no_trust_and_are_remembered_until_a_pass` in tests/unit/exchange/test_audit_retention.py, and
tests/reproductions/verifiers/sole_verifier_runs_out_of_controls.py and zero_scores_displace_controls.py.
