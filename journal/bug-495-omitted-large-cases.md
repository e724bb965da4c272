# A program that failed only cases beyond 32 MB was rewarded

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** With the limit lowered to 100 bytes, a program that was wrong on the omitted case scored 1. The loader logged nothing.

**Cause.** The loader omitted those cases, since a scorer decodes the whole reference for each sample. The largest cases are often the only ones that a slow program fails.

**Fix.** Such a row is skipped, and the loader names it with its size. `max_test_count` still selects cases on request.

**Cost.** None of 12,699 rows with cases from APPS, CodeContests, Codeforces and LiveCodeBench's public tests is skipped; the largest has 23.6 MB. They are the copies in rllm-org/rllm, MapCoder and MavenCoder.
LiveCodeBench's private tests were not available. Its rows above the limit are lost, and their number is unknown.

**Not covered.** A run keeps its problems, so one that 0.7.0 created keeps the shortened rows.

**Tests.** `test_a_program_that_fails_only_a_large_case_gets_no_reward` and `test_a_row_past_the_size_limit_is_skipped_unless_0_7_0_stored_it`. The latter replaces a test that required the omission.
