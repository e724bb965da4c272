# The publication benchmark could omit a step

**Found by** an intermittent failure of its test on a loaded machine.

**How it showed.** The result's versions had a gap.

**Cause.** The benchmark kills its learner half an interval after a step. A learner that was behind its schedule could be between a publication and its record.

**Fix.** The learner locks the file of records for that time, and the benchmark takes the lock before it kills.

**Test.** `test_publish_benchmark_continues_after_the_learner_restarts`, which fails only under load without the fix.
