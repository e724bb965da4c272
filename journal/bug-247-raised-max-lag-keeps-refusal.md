# A sample stayed refused after `max_lag` was raised

**Found by** an independent model reader of the records, and shown by two model testers.

**How it showed.** A sample that was refused only for its last token got `stale` again within the new K, against the guarantees. An earlier test had been changed to expect that.

**Cause.** The refusal abandoned the sample in order to end its lease.

**Fix.** It ends only the lease. The sample stays valid until its first token is too old for context, and wins if its task is still open.

**Cost.** Such a record stays live for up to `max_context_lag` versions.

**Test.** `test_sample_that_was_refused_for_its_last_token_is_accepted_after_max_lag_is_raised`.
