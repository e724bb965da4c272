# A program that fails only cases beyond 32 MB is rewarded (open)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** With the limit lowered to 100 bytes, a program that is wrong on the omitted case scores 1. The loader logs nothing.

**Cause.** `_limit_size` omits those cases, since a scorer decodes the whole reference for each sample. The largest cases are often the only ones that a slow program fails.

**Not fixed.** No fix was built. Skipping the row would lose LiveCodeBench's largest rows, although their other cases still test a program. Keeping every case needs a reference that is decoded one case at a time, which is another stored format.

**Test.** `test_a_program_that_fails_only_a_large_case_gets_no_reward`, expected to fail.
