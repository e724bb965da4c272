# The suspected wrong rewards of `math` and `python`

**Found by** a model's reading of the journal, and then tried by an independent model tester.

**Fixed.** Requested forms, proofs and denied boxes (349), the time for all cases (227), the subset of pytest (340), rows with too many calls (279), and prompts that depend on the release of Python (339).

**Still open.**

- `math` reads no free prose. A box that a later sentence disowns keeps its reward, and a paraphrase of a text reference gets none. math-contract.md has the rules for prose that were tried, and why they were dropped.
  A box that its own clause rejects now scores 0 (456). Wider rules were tried on 22,923 published outputs and solutions. A word such as "mistake" within 100 characters after the last box occurs in seven, and in four of those the box is correct.
  A last sentence that ends in "is" and another integer occurs in none, so nothing shows that such a rule would be safe. Boxes that only prose connects with the request's variables cost one correct output.
- `python` finds a row with several correct outputs only by a phrase or a checker's field. In any other, only the listed output scores.
  xCodeEval lists several outputs for 109 problems without fractions, some of them by error. New phrases raise the number found from 74 to 80, and skip 55 more of 21,633 published rows, of which one problem, in two files, looks sound.
  Most of the others state only a condition, as in "two integers satisfying the given conditions", which rows with one output do too. A row's inputs and outputs cannot show it.

**Tests,** which are expected to fail: `test_prose_counts_by_its_meaning`, `test_a_row_with_several_correct_outputs_is_skipped_or_accepts_each`. `test_a_phrase_shows_several_correct_outputs` has the new phrases.
