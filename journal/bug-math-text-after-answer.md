# `math` took an answer with text below it for a heading

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** `#### 18.` above "She makes 18 dollars by selling 9 eggs." scored 0, as did `#### 18` above "Check: total = 9 * 2". 0.5.0 gave 1.
In both releases, `#### 3 Compute totals` above "So the answer is 9." scored 1 against 3.

**Cause.** A full stop, or any numbers after "total is", made a number below 100 a section number. A heading with a title was never one.

**Fix.** Such weak evidence counts only for a number below 10 that neither the line above nor the text below has as a result. A statement must
give a value, not an operation. A capitalized title counts like a full stop. 200 of 200 GSM8K answers now score 1 with their solution's last line below them.

**Cost.** A heading whose number is also a result in its own text is read as an answer.

**Test.** `tests/unit/environments/test_math_context.py::test_text_below_an_answer_makes_it_no_heading`
