# The suspected wrong rewards of `math` and `python`

**Found by** a model's reading of the journal, and then tried by an independent model tester.

**Fixed.** Requested forms, proofs and denied boxes (349), the time for all cases (227), the subset of pytest (340), rows with too many calls (279), and prompts that depend on the release of Python (339).

**Still open.**

- `math` reads no free prose. A box that a later sentence disowns keeps its reward, and a paraphrase of a text reference gets none. math-contract.md has the rules for prose that were tried, and why they were dropped.
- `python` finds a row with several correct outputs only by a phrase or a checker's field. In any other, only the listed output scores.

**Tests,** which are expected to fail: `test_prose_counts_by_its_meaning`, `test_a_row_with_several_correct_outputs_is_skipped_or_accepts_each`.
