# A raised `max_lag` did not hold from the step that status named

**Found by** an independent model tester who reproduced the known issues.

**How it showed.** With `max_context_lag` 6 and `max_lag` raised from 1 to 6, a sample with lag 3 was refused as stale,
and another kept context tokens, although status said that the new limit held from step 0.

**Cause.** `min_version` never decreased, and status knew only of lowered limits.

**Fix.** `min_version` follows `max_lag` down to `min_context_version`. That one still never decreases: older samples have
already ended, and their weights may be deleted. If tokens could have been context before the change, status names the
first step without a sealed sample.

**Tests.** The two `test_raised_max_lag_` tests in tests/unit/exchange/test_late_settings.py.
