# `math` refused the number of a reference such as `107 (ft)`

**Found by** an independent model tester of clients, in ASDiv.

**How it showed.** The correct number scored 0 on 90 of the 2,035 rows with a label in parentheses, such as `107 (ft)`, `45 (DVDs)` and `32 (pet fish)`. 0.7.0 fails on 96.

**Cause.** Only parentheses around three or more lower-case letters were removed, and words that were no known unit then made the reference a text.

**Fix.** A number with a label in parentheses has that label as its unit. If the label is no unit, the bare number is an answer, unless a word changes the value, as in `2 (thirds)` or `7 (or more)`.

**Cost.** None. One row, `6 (quarters)`, still needs its word, since the prompt does not count quarters and the label could be a fraction.

**Test.** The first eleven cases of `NOTATIONS` in `test_math_notations.py`.
