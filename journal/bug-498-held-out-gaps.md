# Held-out results can include training questions, and omit very slow samples (open)

**Found by** a model reader of the manual. Both are the rest of [bug 242](bug-242-held-out-results.md).

**How it showed.** The training file is accepted as a held-out set if each question has "Solve this problem." before it on the same line. A held-out sample that takes 33 versions is never evaluated, so the mean favours short answers.

**Cause.** Only whole lines count as a template. A payload has at most `MAX_LAG` + 1 segments, and the ledger keeps that many versions for audits.

**Not fixed.** No fix was built. Removing shared sentences or words would equate "Tom has 2. Double it." with "Tom has 2. Square it.", and one such false match refuses the whole set, as in [bug 378](bug-378-held-out-operand.md).
A longer lag needs another payload format, and weights without a bound.

**Tests.** `test_a_held_out_question_is_found_after_an_instruction` in its second case, and `test_held_out_lease_outlasts_33_versions`. Both are expected to fail.
