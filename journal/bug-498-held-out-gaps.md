# Held-out results could include training questions, and omit very slow samples (partly open)

**Found by** a model reader of the manual. Both are the rest of [bug 242](bug-242-held-out-results.md).

**How it showed.** The training file was accepted as a held-out set if each question had "Solve this problem." before it on the same line. A held-out sample that takes 33 versions is never evaluated, so the mean favours short answers.

**Cause.** Only whole lines counted as a template. A payload has at most `MAX_LAG` + 1 segments, and the ledger keeps that many versions for audits.

**Fix** of the first. Questions are also compared without the prefix and suffix that all of their set have. Such an affix may be the task, as in "Tom has 2. Double it." and "Tom has 2. Square it.", and one false match refuses the whole set, as in [bug 378](bug-378-held-out-operand.md).
So 90% of the matches must have equal answers. One match then suffices if one prompt only adds to the other. Otherwise three distinct answers are needed, of matches that are more than an operand: without that, the sets `exam 1` and `train 1` of three integration tests were refused.

**Result**, before [bug 550](bug-550-affix-inside-a-number.md) narrowed the affixes. With nine files of GSM8K, MATH and other sets from QwenLM/Qwen2.5-Math, a held-out copy of 200 questions is refused in all 18 cases with affixes, and was in none.
One copied question after an instruction is found for eight of the nine. Of the 36 pairs of different files, only one more is refused: MATH's two splits, which are refused without an affix too.

**Cost.** The check keeps each question's text, and takes 30% longer. A run that exists is not checked again.

**Still open.** One or two shared questions are missed if the two sets have different affixes. A longer lag needs another payload format, and weights without a bound.

**Tests.** Those on instructions and affixes in tests/unit/environments/test_source_checks.py. `test_held_out_lease_outlasts_33_versions` and `test_one_question_is_found_between_two_instructions` are expected to fail.
