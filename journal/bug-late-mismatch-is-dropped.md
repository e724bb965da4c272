# A mismatch was dropped if its sample had ended

**Found by** a model reading the code, and reproduced in unit tests only. It was a regression from the rule that another verifier confirms a mismatch.

**How it showed.**

| Case | Result |
|---|---|
| A sample expired, or the operator banned its worker, during its rescore. The verifier then reported an overclaim | No ban, also after a lift. A sole verifier banned without the payload |
| A suspected audit waited over 10 minutes for a verifier that was allowed to confirm it | It expired, which only forfeited the credit |
| A run's end or a backup ended a suspected rescore | The worker kept its credit |
| The suspicion came before the expiry, ban or lift, or the check was an audit | Not reproduced: the ban followed |

**Cause.** The end of a sample deleted its payload, so the ledger had nothing to give a second verifier. An audit's retention did not consider suspicions.

**Fix.** A sample that ends while a verifier has its rescore keeps a copy and its payload (exchange/cell/ended_rescores.py), and a mismatch makes that
rescore pending again. A suspected audit stays for up to eight assignments. A suspected rescore that a run's end deletes forfeits the credit.

**Cost.** Up to 4,096 more payloads for each verifier, until it reports or times out.

**Test.** tests/unit/exchange/test_late_verdicts.py.
