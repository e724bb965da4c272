# Undecided audits and false scores cost a key nothing

**Found by** an independent model reviewer of the state machine, and a model tester of verification.

**How it showed.** A new key had 442 to 824 invented samples acknowledged in 40 s, each with an audit that ended undecided, and closed up to 55 tasks. Another marked 87 false scores as not reproducible. Neither was throttled.

**Cause.** An undecided audit took only a stake, which a new key does not have, and used up a whole attempt of its task. A false score that could not ban had no consequence.

**Fix.** Each rejected sample that no host has passed adds 1 to a debt of its worker, each claim above an exact score adds 4, and each further sample pays 0.5 (verification/rejections.py).
Beyond a limit, each counts as two lost leases, which throttles the worker, and `rollex ban report` lists it. From half that limit on, its rejections use an eighth of an attempt.
A rejection does not count if another worker has just failed the same problem.

**Rejected.** Charging every rejection as a lost lease: with an eighth of the problems faulty and three attempts, 30% of honest deliveries are rejected, which is near the throttle.
Counting scores that are not exact, such as those of `python`: a worker of an earlier release, or a slow verifier, gives those honestly.

**Cost.** One appended field. A key can still have under half of its samples rejected, or claim false scores of a scorer that is not deterministic. Neither sets a reward.

**Tests.** tests/unit/exchange/test_rejections.py.

**Still open.** False scores of a scorer that is not reproducible. Counting them for current workers only would not help, since a worker reports its own release. `test_constant_claims_above_a_score_that_is_not_reproducible_throttle` is expected to fail.

That test sends the ledger the same commands as the `earlier rules` case, which must not throttle, so only a verifier could tell the two apart. It would need every earlier release's scorers, and the worker's libraries and speed.
A threshold on the share of such claims has no safe value: a reward that depends on the stop string differs on every sample of a 0.7.0 worker.
A throttle would also protect nothing. A false claim gets the same two rescores and the same reward as an omitted one, which a worker without a sandbox may send, as `test_false_claim_of_a_variable_score_gains_no_more_than_an_omitted_one` shows.
