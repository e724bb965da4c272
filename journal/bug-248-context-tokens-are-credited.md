# Credit counted context tokens

**Found by** an independent model tester of histories.

**How it showed.** With `max_context_lag` above `max_lag`, the accounts' credit summed to 169,728 tokens where 150,391 were trained on.

**Cause.** `credit_samples` subtracted context tokens from the totals, but not from the account.

**Fix.** It subtracts them from both. Credit that is already stored stays, since older sample records may be reduced.

**Cost.** None.

**Test.** `test_context_tokens_earn_no_credit`.
