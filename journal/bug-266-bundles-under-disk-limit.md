# A small `disk_limit_mb` with long audits nearly stops training

**Open.** Found by a model reader of the journal.

**How it showed.** With audits of 25 s and 130 MB, token efficiency was 0.09, against 0.18 before bundles.

**Cause.** One payload that awaits its audit keeps its whole bundle. That is only a part: payloads that wait for such long audits fill so small a limit by themselves.

**Attempt.** Gateways now write smaller bundles, down to single payloads, while released payloads take needed space ([payload-lifetime.md](payload-lifetime.md)). It helps where bundles are large.
It did not help here: with 300 workers, steps of 4 s, audits of 25 s and 130 MB, token efficiency was 0.086 without it and 0.058 with it, in one run each. Intake had fallen to about 100 samples a second, at which a write has two or three payloads anyway.

**Fix left to try.** Copy long-lived payloads out of their bundles. Readers must then follow a payload that has moved.

**Expected failures.** `test_consumed_payloads_free_their_space_while_an_audit_is_pending`.
