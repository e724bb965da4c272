# `math` gave wrong rewards for common layouts of an answer

**Found by** an independent model tester of rewards, on a running cluster, with completions that it wrote. 0.5.0 has most of the cases too.

| Symptom | Cause | Fix |
|---|---|---|
| `$x = \boxed{-2}$ or $x = \boxed{1}$` scored 1 against 1, and 0 against `-2,1` | The text between boxes had to be a bare conjunction or comma | It is read without formatting, a unit or a variable's name |
| 0 for a value below `#### Final Answer`, a box that a `####` sentence repeats, or a later quoted `"####"` | The last marker's line was always the answer | A label, a restatement and a quotation are recognized |
| 0 for `\boxed{#### 18}`, backticks, or a connective or pictograph before the label | They stayed in the value | They are removed. A label with a hedge, as in "maybe the answer is", no longer is |
| 0 for `cm²`, `\frac 1 2`, `12π square units`, `1/2 x`, `2 sqrt(3)`, `5:12`, `\\[6pt]` or `\text{Total cost} = 12` | Only one spelling was read | Each is normalized before the comparison |
| An expression with `I` or `\Gamma` equalled only its own spelling (in no release) | The parser does not know their substitutes, `\Iota` and `\Chi`. All tests of them expected 0 | Substitutes that it knows |
| `(C) 12` scored 0 against 12; `0.5\%` scored 1 against 0.5, as did `(2,1)` against `1,2` | The prompt was not consulted | `math_prompts.py` |

**Rejected.** Joining all boxes of a sentence would give 0 to "She sells \boxed{9} eggs and makes \boxed{18}". Allowing any comma in a
label would give 1 to "Probably, the answer is 18".

**Cost.** Two different boxes with only spacing between them are now a list, where the last one counted. Prose and prompts are understood in
English only. The rule for a restatement [rewarded contradictions](bug-math-contradicted-box.md), and was replaced.

**Tests.** `tests/unit/environments/test_math_layouts.py`, which also tries hedges in each accepted layout, and
`test_the_prompt_resolves_an_ambiguous_notation`. The script is `tests/reproductions/rewards/wrong_math_rewards.py`.
