# `math` raised on `2 \cdot n`

**Found by** an independent model tester of rewards.

**How it showed.** An answer, a reference or a prompt's formula with a number, `\cdot` and one or two letters raised `re.error`. The sample had no reward, and `rollex problems check` ended with a traceback.

**Cause.** The pattern of units let `\cdot` start one, so its backslash was taken for a variable and put into a pattern unescaped.

**Fix.** `\cdot` only joins two units, and the letter is escaped. An unexpected error while a file loads names its row.

**What failed.** A fuzzer of random token sequences did not find this bug on the old code in 3,000 cases, since it needs three particular tokens with spaces. So a second test tries every operator and operand after a number. 184,000 random cases found no other exception.

**Tests.** tests/unit/environments/test_math_fuzzing.py, test_math_notations.py.
