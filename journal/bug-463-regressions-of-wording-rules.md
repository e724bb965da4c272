# The fixes of bugs 455 to 462 changed correct rewards to wrong ones

**Found by** an independent model tester of those fixes, with model-written cases. The authors' comparison of 46,978 published texts had shown no such change.

| Case | Cause | Fix |
|---|---|---|
| After "Which is not true?", `statement \boxed{C} is incorrect` scored 0 | The list of words that ask for a mistake was short | "Not true" and similar words count too, and a box after "step" or "statement" is never rejected |
| After "the given function is undefined", `x can't be \boxed{3}` scored 0 | "given" and "if any" were read as conditions | They no longer are |
| "The y-intercept and the x-intercept" accepted the swapped answer | The hyphen was read as a subtraction | A hyphen before a word is none |
| `40 mph and 30 mph` scored 0 | Only a list with commas lost its units | Any separator does, and items may have names |
| `2 (cos theta)` accepted 2 | A function's name counted as a noun | Functions, Greek letters and the prompt's variables do not |
| `\boxed{3} (length) and \boxed{8} (width)` could score 1 | A label was given to the next box | If a label directly follows the last box, each names the box before it |
| After "the larger and the smaller", `f(2)=8, f(1)=3` scored 0 | The arguments gave the order | Not if the request compares values |
| `python`: an unrounded output matched `0.140000` | Padding counted as further digits | It does not |
| `python`: `5 * 10^{-7}`, or an input's precision, refused correct programs | The bound ignored the mantissa and the requested places | It is the largest of them |

A second tester found that four of these fixes were too wide, as for `12 (log cabins)` and "the first and second smallest"; the table has their final form.
This is the fifth time that a rule on English wording has caused a regression. Published files do not find these; only a reader who writes cases against the new rule has.

**Cost.** None.

**Tests.** The last four of `test_math_notations.py`, and cases in its tables and in `test_python_test_kinds.py`.
