# One lenient verifier host of three passed every forgery

**Found by** model readers of the history check's changes, and shown on real processes by two independent model testers.

**How it showed.** With every sample audited, 220 of 304 forgeries were trained on, nobody was banned, and `rollex health` passed. The history check excused it.

**Cause.** A first vote that confirmed the claim was final, so no other host ever contradicted a lenient one.

**Fix.** A host that [passes an altered sample](known-results.md) exits. A second host [repeats a secret share of passes](repeated-checks.md), so that one which passes that test is outvoted and named.
The history check reports each sealed confirmation as `lenient_host`.

**Scores that are not reproducible,** as those of `python`, outvote no host. The ledger cannot tell a lenient host from a program that detects a sound one, so the rule is by host and account.
After 8 claims that the host confirmed and two others refuted, its votes on that account need a second host, and after 16 `rollex health` names both. The count starts again when the host itself refutes a claim of the account.
A sound host does that for a flaky program at least four times as often, so 8 in a row have a chance under 3 in a million. Timeouts count for nothing, and no other account is slowed.
Each account still gets 8 repeated false scores, about 512 unrepeated ones in a busy cell, and can restart its count with a claim that the host does refute. Tested on the state machine only, in test_leniency.py.

**Still open.** Every pass is repeated [up to a budget](repeated-checks.md#every-pass-while-the-other-hosts-keep-up) of 500 samples and 100 audits a second, if the other hosts keep up. Beyond it, a host that passes its self-test confirms some forgeries before it is outvoted: 11 false scores at 4,650 samples a second,
and 15 audited forgeries if the standbys repeat only the minimum share. A sample can also be sealed while its repeat runs. Waiting for a second vote on every check would end both, and would cut a default cell of 3,000 workers to 4% of its rate.

**Tests.** tests/unit/exchange/test_repeats.py, with one that is expected to fail, and the `lenient` case of tests/integration/verifier/test_known_results.py.
