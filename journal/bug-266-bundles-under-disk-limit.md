# A small `disk_limit_mb` with long audits slows training severely

**Open.** Found by a model reader of the journal.

**How it showed.** With audits of 25 s and 130 MB, token efficiency was 0.09, against 0.18 before bundles.

**Cause.** One payload that awaits its audit keeps its whole bundle, but that is now about a tenth of the space. Three quarters are live samples that wait behind an earlier audit of their worker, and those must be kept.

`cpu-cost` with 300 workers, samples of 1.2 to 2 s, 600 verifier slots, audits of 25 s and 130 MB. Each figure is the token efficiency of one run of 160 s, with three runs on six busy cores:

| | Steps of 4 s | Steps of 10 s |
|---|---|---|
| 0.7.0 | 0.139 | |
| Smaller bundles while space is short ([payload-lifetime.md](payload-lifetime.md)) | 0.171 | 0.147 |
| **And the [pace by lifetime](bug-422-disk-pace-swings.md): the present code** | **0.185** | **0.155** |
| One blob for each payload, which bounds the gain of copying payloads out of their bundles | 0.199 | 0.131 |
| Scarce space goes to workers with no pending audit (99ebb272, reverted) | 0.152 | 0.161 |
| No spare audits (`max_audit_rate = 0.05`) | | 0.232 |
| A limit of 5,000 MB | 0.243 | 0.370 |

| Design | Why it is not used |
|---|---|
| Copy long-lived payloads out of their bundles (not built) | Its gain is within the noise, and every reader would have to follow a payload that has moved |
| Prefer workers with no pending audit | It gained nothing, and a refusal tells a worker that one of its samples was drawn |
| No spare audits while space is short (measured with the setting) | It is the only one that helps, but a full disk would then switch off a defence against forgers, and the prefix audits with it |

**Expected failures.** `test_consumed_payloads_free_their_space_while_an_audit_is_pending`.
