# One lenient verifier host of three passed every forgery

**Found by** model readers of the history check's changes, and shown on real processes by two independent model testers.

**How it showed.** With every sample audited, 220 of 304 forgeries were trained on, nobody was banned, and `rollex health` passed. The history check excused it.

**Cause.** A first vote that confirmed the claim was final, so no other host ever contradicted a lenient one.

**Fix.** A host that [passes an altered sample](known-results.md) exits. A second host [repeats a secret share of passes](repeated-checks.md), so that one which passes that test is outvoted and named.
The history check reports each sealed confirmation as `lenient_host`.

**Still open.** In a busy cell, a host that passes its self-test confirms about 15 audited forgeries, or 63 false scores, before it is outvoted. A [budget](repeated-checks.md#a-budget-for-cells-with-few-checks) lowers that to under 3 in a cell with few checks. Only a second vote on every check would prevent that.

**Tests.** tests/unit/exchange/test_repeats.py, with one that is expected to fail, and the `lenient` case of tests/integration/verifier/test_known_results.py.
