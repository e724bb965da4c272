# `math` gave 0 to correct lists and factored forms

**Found by** an independent model tester of rewards. The reference that failed against itself was found during the fix.

**How it showed.** These scored 0: `8 \text{ cm}, 3 \text{ cm}` for `8,3`, and in an ordered list even for itself; `2<3` for "in increasing order"; `0, 1, 3, \ldots` for "the first three terms"; `-(x-2)(x+2)` for `(2-x)(2+x)` after "Factor"; and `Width \boxed{3}, length \boxed{8}`.

**Cause.** Only a whole value had a unit, only commas made a list, and a form counted each minus sign.

**Fix.**

- A list of numbers that all have one unit is one value with that unit, on either side.
- If the prompt sorts values, the sign of that direction separates items. A request for the first terms allows a final ellipsis.
- Two products have one form if their factors have the same symbols apart from signs, unless the prompt's own formula has those factors. Ignoring every minus sign was rejected: `x^{-2}/y^{-3}` would have the form of `y^3/x^2`.
- After "A and B, respectively", the last boxes take the request's order if the sentence before each has one item's word.

**Published texts.** Of 46,978 outputs, solutions, references and reversed lists, four change, all from 0 to 1 and all correct: three model outputs of the form `a < b < c`, and `40 \mathrm{mph}, 30 \mathrm{mph}` for an unordered list.
Every scorer had refused those three, so `benchmarks/math_scorers.py` took them for wrong. They are now model-labelled as correct.

**Tests.** `test_an_unusual_form_has_the_reward_of_its_meaning` and `test_labeled_boxes_have_the_order_of_the_request` in tests/unit/environments/test_math_notations.py.
