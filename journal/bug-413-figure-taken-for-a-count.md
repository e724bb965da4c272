# `math` skipped rows whose answer is a figure such as "two lines"

**Found by** an independent model tester of the fixes of `math`.

**How it showed.** A row with the reference "Two circles" was skipped, and so was a row of MATH's training set, which 0.7.0 loaded.

**Cause.** A number word before a plural was always a count in prose, such as "seven apples", for which `7` is correct but would score 0.

**Fix.** It is text if the question asks for a locus, for the graph of an equation or for a kind of figure, and for no quantity.
The rule names the questions that load, since a wrongly skipped row sets no reward. Loading whatever lacks "how many" would score `3` as 0 for "Find the time" with "three hours".

**Check.** Of the 52,810 rows of Omni-MATH and of Qwen2.5-Math's evaluation data, only that one has such a reference. No scoring rule changed.

**Tests.** `test_a_text_reference_may_start_with_a_number_word` and `test_a_figure_with_a_number_word_is_scored`.
