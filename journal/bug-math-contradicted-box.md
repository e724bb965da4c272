# `math` rewarded a box that later text contradicts, and hedged labels

**Found by** a model's review of the fix for [common layouts](bug-math-answer-layouts.md), in process.

**How it showed.** Each of these scored 1 against 18:

| Completion | Since | Cause | Fix |
|---|---|---|---|
| `\boxed{18}`, then `#### The answer cannot be 18` or `#### It differs from 18` | That fix | Any sentence without a listed qualifier repeated the box | Each word must be in the prompt, in a short list of assertive words, or part of a unit |
| `\boxed{18}`, then `#### She makes 19 a day.` or `#### 18 or 19`, with text below | 0.5.0 | Every line but a plain number was a heading | An expression, a sentence with a number and a stated answer are no titles |
| `\boxed{18}`, then `#### Final Answer` above `She makes 19 dollars.` | 0.5.0 | Only a plain number replaced the box | A negation or a new value does too |
| `\boxed{18}`, then `Actually, the answer is 19.` | 0.5.0 | Prose after a box was ignored | That sentence leaves no final answer |
| `\boxed{18}`, then `Actually, the answer is 19 dollars.` or `The answer should be 19.`; a corrected fraction | 0.5.0 | Only "answer is" before a bare integer or decimal counted | These forms count too |
| `#### I doubt the answer is 18`, `#### Twice the answer is 18`, `#### I think the answer is 18` | 0.5.0 | A label could start with any words but listed operators | A label consists of listed words |

0.5.0 gave 1 to "I think the answer is 18", but its manual scores hedges 0, and so did its code for `#### 18 or more` and `#### maybe 18`.
One rule for both positions was chosen over the accident of the label's pattern.

**Rejected.** Giving 0 to `\boxed{19}` followed by `#### 18` against 18. The manual has always taken the later answer, and a solution may box an
intermediate result. No completion scores against both values.

**Cost.** A correct sentence after a box scores 0 if it has a word that the prompt lacks, as it did in 0.5.0. So does a label with an unlisted word, and a
box followed by a heading that is only a formula, such as `#### x = 2`. A heading without a value is never an answer, even `#### No solution`.
With its solution's last line below a box and `#### Final Answer`, 198 of 200 GSM8K answers score 1; all 200 solutions do as published.
The published MATH solutions were not available to run.

**Still open.** Free prose after a box, such as "she really makes 19", is not read. It has an expected failure. Dropping the box whenever the last number after it
is new fixes that case, but gives 0 to a correct answer with a remark such as "Without the last egg, the answer is 16". Only the meaning of the words separates the two.

**Tests.** `test_a_contradicted_box_does_not_score` and `test_a_label_has_no_hedge` in `tests/unit/environments/test_math_layouts.py`.
