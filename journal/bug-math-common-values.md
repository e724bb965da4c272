# `math` gave wrong rewards for decimals, intervals, currencies and marks

**Found by** an independent model tester of the clients, on a running cluster. 0.5.0 has 22 of its 23 cases.

| Symptom | Cause | Fix |
|---|---|---|
| 0 for `\frac{1}{3}` against `0.3333333333333333`, and for `2.333333` against `7/3` | A reference was stored as a fraction, and plain numbers were compared exactly | A decimal of six places or more stays one, and may be a rounded fraction |
| 1 for `-1<x<3` against `-1,3`, and for `(-1,3)` against `\{-1,3\}` | Every open interval was also a pair, and a pair equalled a set | An inequality's interval is no pair. Braces, or one name twice, make a set |
| `x<-1 or x>3` was not its union, and equalled `x<-1 and x>3` | The parser makes a list of both | Relations in one variable are joined as written |
| 1 for `5 cents` against `\$5`, and for °F against °C | The symbol was dropped from the reference, and was no unit | It is kept, and conflicts with another currency, angle or temperature |
| `\tan 20^\circ` equalled `\tan 20`, `f'(x)` `f(x)`, and `A^T` `A` | The parser drops these marks | They are rewritten before it |
| 0 for `\pm` in a fraction, `\sqrt[3]{-2}`, a reordered list of percentages, and `\langle 1,2 \rangle` | The parser lacks them, or the last `\%` was the unit | Each is rewritten or expanded |

**Failed attempt.** The first version joined every list of relations, and a tester of the fixes broke it (tests/reproductions/rewards/wrong_math_conditions.py).
`n=1 and n>2` lost against its own items, and one "or" made both `x≠1 or x≠2` and `x≠5 or x≠7` all numbers. Lists are now compared by their items first, and
joined only if each item is needed. That tester also found primes dropped after a letter, `b` accepted for the label `(B)`, a degree sign that took
its group's closing brace, and 0 for `\arccos\frac12=60^\circ`. Earlier fixes had also
given 0 to `\sin 50^\circ = 0.766` against 0.766, and to `f(1)>f(2)` against `f(2)<f(1)`. All are fixed.

**Cost.** `"$1,250"` and `1250` are now different references, so that case left `test_an_answer_loads_the_same_however_it_was_written` for a test of its rewards.
`\cos 30` is in radians, and no longer equals `\cos 30^\circ`. `(1,2)` still equals both `1<x<2` and `x=1, y=2`, since the notation is ambiguous.

**Tests.** The last cases in tests/unit/environments/test_math_equivalence.py, and tests/reproductions/rewards/wrong_math_values.py.
