# A forger could evade the optional checks

**Found by** an independent model tester of the recorded limits, by reading.

| Evasion | Cause | Fix |
|---|---|---|
| Reveal a long sample in its last two usable steps | Such a sample got no spare audit, since it would often expire during one | From rules version 5 it is treated like any other |
| Claim a first segment of one token | The group comparison covered only first segments | It covers every token up to which two samples have the same tokens and versions |

**Cost.** With long samples and no context, more of them expire during a spare audit. The exemption had raised token efficiency in that workload
[from 0.612 to 0.647](placement.md); that was not measured again. A lower `max_audit_rate` gets it back.

**Rejected.** Auditing late samples after their seal would lose none of them. But the forgery would be trained on, and three checkers of P2a could
no longer tell such an audit from one that was pending at the seal.

**Left.**

- A forger can still claim an early switch that no other member has, and its later tokens then have nothing to be compared with. Withholding every sample with a first
  segment of under n tokens would only move the switch to n. The forger needs the true weights for its first token, so it can as well generate the few
  tokens that members have in common. The draw, spare audits and the screen still apply.
- Choosing the switch position gives samples that re-execute correctly. [Two designs have failed](switch-grinding.md), and no third was found.

**Tests.** `test_long_sample_near_its_expiry_evades_spare_audits_only_under_rules_4` in tests/unit/exchange/test_placement.py, and
`test_later_segments_are_compared_while_their_versions_are_equal` in tests/unit/learner/test_group_comparison.py.
