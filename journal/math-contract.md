# A format contract for `math`

**Problem.** 0.6.0 read prose with word lists, and each bug report had added words. It gave 0 to `Answer: 34`, to `<answer>34</answer>` and
to 14 against `14 \mathrm{~cm}`, and 1 to `(1+x)^2` for "Expand $(x+1)^2$". One bad row refused DeepScaleR, MATH and Omni-MATH.
On published outputs, most of its errors came from irregular references, which no instruction to the model can repair.

## Method

`benchmarks/math_scorers.py` scores 7,288 published outputs. An output is taken to be correct if all scorers accept it, and wrong if none does.
The others are model-labelled. A quarter of the problems, chosen by hash, and ReasonEval's outputs were not read until the rules were written.
Some held-out references were not new, though: an earlier study of 0.6.0 had quoted examples of their kinds.

| Correct refused, wrong rewarded | Outputs | 0.6.0 | Math-Verify | Contract, first run | Contract, final |
|---|---|---|---|---|---|
| Development | 5,572 | 183, 0 | 140, 18 | | 15, 0 |
| Held out | 1,716 | 48, 0 | 39, 10 | **11, 1** | 8, 0 |
| MR-MATH | 159 | 31, 0 | 7, 0 | **8, 0** | 4, 0 |
| MR-GSM8K | 1,418 | 4, 2 | 4, 2 | **4, 2** | 4, 2 |

Only the first runs estimate the accuracy on new data. The wrong reward in the held-out part was a proof's own equation, which differed from the
prompt's in its spaces. Of the 10 remaining errors on ReasonEval, 9 are errors of its labels. All 1,319 GSM8K test solutions score 1.

145 of the correct answers in the first two rows were refused by both other scorers. Without them, 0.6.0 makes 86 errors and Math-Verify 62.
The rows of 98 outputs are skipped. 0.6.0 rewarded none of those, and a skipped output that is labelled correct counts as refused.

## Options

| Decision | Options | Result |
|---|---|---|
| Which mark counts | All marks agree and end the text; **the last one** | A prototype of the first refused 40 of 128 correct MR-MATH answers. With the last mark, a completion matches one value, so a hedge cannot raise its expected reward |
| Rewritten question | Lists of verbs such as "Simplify"; **a formula of the prompt that equals the reference** | The second needs no English. It refuses 4 correct answers of the 7,288, to problems such as "Which of these is largest?" and "Decompose 1/4" |
| When to search the prompt | At load; **after a correct answer in another form** | At load, SymPy would parse every formula of 40,000 prompts |
| Against a number | Any equal expression; only a literal; **a literal, a power, or arithmetic from a million up** | "Multiply 17 by 23" has no formula to find, so the first rewards `17 \cdot 23`. Models write `1001(2002)` for large counts. The chosen rule refuses one correct answer, `\sqrt{4}` |
| Units | 0.6.0's lists of English words; **a table of measures, plural nouns, and the prompt's words** | 216 lines became 111. The table also equates `m` and `meters` |
| Storing the type | In the problem; **derived from the stored text** | The problems of earlier releases get a type without a migration |
| Prose references | Skip all; **take the value or verdict of one clause, keep six words, skip the rest** | Most of the 145 are yes-or-no verdicts. No output repeated a longer text verbatim |
| Malformed rows | Refuse the file; **skip up to 10%** | College Math has the largest share of bad rows that I saw, under 5% |

Invalid JSON still refuses a file: a truncated download would otherwise lose its remaining rows with a warning about one.

## Wrong guesses

- I first compared forms by their numbers, letters and functions only. Then `1/(√2+1)` had the symbols of `√2-1`, and `y - 2x = -6` those of
  `y = 2x - 6`. Signs, divisions, parentheses and the side of an equation now count.
- A verdict was at first any sentence that starts with "There exist". That equates "finitely many" with "infinitely many". An answer must now say yes or no.
- Requiring the reference's symbols also of a number refused 8 against `2^3`, four times in the development part.
- A fuzzer joined the references of two MATH problems by "or", `=` and `\approx`, and looked for a completion that matches both. It found one: Greek
  letters counted as constants.
- I expected the scorer to shrink by a third. It went from 2,045 to about 2,030 lines: typed references, the table of units and the test of the form
  took the space of the word lists.

## Stricter rule for arithmetic

A later test found that the rule above rewards `391/17` for "17 friends share 391 apples", `37^2` for the area of a square with side 37, and `1234 \times 5678`
for "Multiply 1234 by 5678". A model could skip the last step of such problems. Refusing all three, and arithmetic in lists, loses one more correct answer
of the 7,288, `1001(2002)`, so the count is now 24. Refusing every power loses no more of them, but `2^{10}` is a usual answer to a counting problem.
Allowing large products whose factors are not in the prompt would have been defeated by `+ 0`.

An `Answer:` sentence after a box without digits never replaced it, so `\boxed{No}` and then "Answer: Yes, it is possible." scored for No. It must now repeat the box.
A sentence also counted as a repeat if it had the box's digits, so `\boxed{\sqrt2}` survived "Answer: the value is 2". Whole formulas are compared now, which changes no extracted answer of the 9,036 outputs.
20,000 bare `Answer:` lines took 11 s to read, hence the limit on marks.

## Cost

Three alternating runs on one core of a busy Intel Xeon:

| CPU time | 0.6.0 | Contract |
|---|---|---|
| Loading the 40,260 rows of DeepScaleR that 0.6.0 accepts | 5.5 to 5.7 s | 5.1 to 5.2 s |
| One GSM8K solution | 0.48 to 0.50 ms | 0.22 to 0.24 ms |
| 800 MATH outputs | 1.9 to 2.0 s | 0.40 to 0.46 s |
| All 9,036 outputs, one run | 122 s | 116 s |

`\frac{a}{b}` is now a literal and needs no SymPy. The last row is mostly SymPy's time on wrong Omni-MATH answers. One numeric evaluation now precedes
`simplify`; I did not measure its gain alone. Loading took 17 s before integers bypassed the parser and formatting was cached.

## Stored runs

`RULES_VERSION` is 5, so a run of 0.6.0 keeps its problems and no claim in it convicts ([final-answers.md](final-answers.md)). 0.6.0 stored 0.5 as `1/2`,
so the rule on a number's notation is off for its problems. A run that 0.6.0 had created was stopped under load, prepared by 0.6.1 and continued:
it trained on old and new rewards, and its worker was not banned.

The journals `bug-math-*.md` describe the rules that this replaced. The scripts that they name are in release 0.6.0.
