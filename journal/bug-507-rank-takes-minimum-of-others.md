# One rank takes the samples that the others need for their minimum

**Open.** Found by a model reader of the manual's limits.

**How it showed.** With two ranks, no read-ahead, steps of 8 to 32 samples and 8 ready, the first rank sealed all 8, and the second waited. The next 4 samples ended its wait, so the step is late and nothing is lost. With read-ahead, the same happens in a first step if one rank asks first.

**Cause.** A claim on demand is limited only by the rank's own maximum.

**Not fixed.** A claim would have to leave what the other ranks still lack, which changes the ledger's claims in every cell. It was not tried.

**Expected failure.** `tests/unit/learner/test_rank_starvation.py`.
