# Bug 17: `math` rewarded wrong answers, and gave 0 to right ones

**Found by** an independent model tester of rewards and problem files, on a running cluster whose policy returned scripted completions.

**How it showed.** The trainer got 1 for `r-R` against `R-r`, `0.0` against `\frac{1}{13983816}`, `7 dozen` against 7 and `3=7`
against 7. It got 0 for `x = 1{,}250`, an example of the manual. All 23 reported cases were wrong.

## Causes and fixes

| Kind | Cause | Fix |
|---|---|---|
| Any word was a unit | A deny list | A unit needs evidence of a noun: a measure, a plural, or a word of the prompt or reference. Numerals have values |
| A last variable was a unit | `a`, `h`, `s`, `m`, `g` and `l` were always units | After an expression, or if the prompt's formulas use it, a letter is a variable |
| Case was ignored | `math_verify.parse` leaves `lowercase_symbols` on, and has no parameter for it | Call its parser directly |
| Small values were equal | `verify` rounds to 6 places, and `evalf(chop=True)` is an absolute tolerance | Decimals become fractions. A difference must be 0, or vanish at 600 digits |
| Lists, ratios, equations | `verify` compares sets, the parser divides at each colon, and only an equation's right side counted | Compare multisets and proportions, and check an equation's other sides |
| Spellings | Only a whole answer could be a mixed number or have separators | Read them inside expressions too, with repeating decimals and bases |
| `#### 3.` as a heading | Any number after `####` was an answer | A section's number is none if its text goes on to another result |

Reading the parser's source showed more of the same: it read `2(3)` as 5, `2\binom{5}{2}` as 12, `I` as the imaginary unit and
`\Gamma` as Euler's constant. Raising `float_rounding` and `numeric_precision` would only have moved the absolute tolerance.

Numerals and operators are still listed, because they change a value also next to a noun, as in `7 dozen eggs`. A word that no list
has, such as `7 whatever`, is now refused.

`RULES_VERSION` is 4, so that no worker is banned for a claim under the old rules. That exposed every existing run to
[bug 58](bug-058-change-after-upgrade.md), which the same change fixes.

## Cost

- A run that 0.5.0 created bans nobody for an overclaim, and `ban verify` refuses to judge its earlier overclaims.
- A singular or foreign noun that the prompt lacks, as in `7 bison`, now scores 0.
- A GSM8K solution takes about 100 µs to score, against 60 µs (one run each, on a busy machine).

## Tests

`tests/unit/environments/test_math_equivalence.py` has over 300 model-labelled cases by kind, and reads the examples from docs/reference/problems.md.
200 published GSM8K solutions score 1. With the words that follow the result in their last sentence, 111 of 115 do, against 107 before.
The published MATH files were not available to run; the test has about 30 references in their notation.
