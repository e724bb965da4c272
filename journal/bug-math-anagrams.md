# `math` equated anagrams in capitals

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `\text{KAME}` scored 1 against `\text{MAKE}`, and `\text{FTT}` against `\text{TTF}`, also in 0.5.0.

**Cause.** Only letters with a lower-case vowel counted as a word. Others were parsed as a product.

**Fix.** Two answers that are only letters are compared as text if either has `\text`, or the reference is three or more capitals.

**Cost.** The product `PRT` no longer equals `RTP`, though it equals `R \cdot T \cdot P`.

**Test.** `tests/unit/environments/test_math_context.py::test_the_order_of_a_word_s_letters_matters`
