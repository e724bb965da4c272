# The loaders dropped tests, data and choices without a word

**Found by** an independent model tester of rewards.

**How it showed.** MBPP+ was scored by MBPP's three tests. SVAMP, ASDiv and TabMWP lost their passage or table, and MMLU its choices. `\boxed{\text{proof}}` earned the reward of a proof. LeetCodeDataset was refused.

**Cause.** Each loader read a fixed list of fields, chose one layout, and never looked at the rest of the row.

**Fix.** A field whose name says that it has tests, data or choices is used, or its row is refused by that name. A field cannot be refused just for being unknown, since every file has identifiers and labels; so a name that says nothing is still ignored.

| Published file | Before | Now |
|---|---|---|
| MBPP+ with `test` | 362 of 378 model programs scored 1 | 376 rows load; 304 programs score 1, as in plain execution |
| EvalPlus's files with `plus_input` | Scored without it, or malformed | Skipped by that name |
| LeetCodeDataset 0.3.1, test | Refused | 226 of 228 rows load; two solutions time out |
| SVAMP, ASDiv, TabMWP, SAT | Only the closing question | Every row, whole |
| MMLU-STEM | No choices | 2,951 of 3,018 rows |

**Decisions.** `plus_input` is not computed from the solution: EvalPlus converts the inputs and picks a comparison by the task's number, which the row does not state. In 67 rows of MMLU the integer answer is both an index and another choice's text, and they are skipped.
A choice's value scores beside its letter only if it is a number or a short text that no other choice equals, since a wrong choice is often another form of the same expression.

**Cost.** The rules' versions are 6 for `math` and 4 for `python`. A run keeps the problems that it stored, so it needs a new set to get the dropped fields. A stored placeholder now scores 0.

**Tests.** tests/unit/environments/test_math_fields.py, test_python_fields.py.
