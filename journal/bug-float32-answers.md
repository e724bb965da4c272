# A float32 answer in Parquet could not be matched

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** The answer 2.4 became `6000000238418579/2500000000000000`, so `#### 2.4` scored 0.

**Cause.** The value was widened to a double, and all its digits were taken as exact.

**Fix.** A narrow float becomes the shortest decimal that identifies it.

**Cost.** A run that 0.5.0 created keeps its wrong references.

**Test.** `test_a_float32_answer_is_the_number_that_was_written` in `tests/unit/environments/test_math_problems.py`.
