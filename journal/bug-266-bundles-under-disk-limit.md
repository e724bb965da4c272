# A small `disk_limit_mb` with long audits nearly stops training

**Open.** Found by a model reader of the journal.

**How it showed.** With audits of 25 s and 130 MB, token efficiency was 0.09.

**Cause.** One payload that awaits its audit keeps its whole bundle.

**Fix to try.** Copy long-lived payloads out of their bundles.

**Expected failures.** `test_consumed_payloads_free_their_space_while_an_audit_is_pending`.
