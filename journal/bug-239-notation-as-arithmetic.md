# `math` evaluated notation that is no arithmetic

**Found by** an independent model tester of rewards, by mutating published references.

**How it showed.** `m+n-1` earned the reward for `m+n-\gcd(m,n)`, `(4)` for the statements `(1)(4)`, and `30^\circ 40'` for `40^\circ 30'`.

**Cause.** Any text without an English word went to the parser, which multiplies adjacent things and takes the gcd of polynomials.

**Fix.** Statement numbers, compound quantities and congruences are compared part by part. Angles and Roman numerals are single names, a letter that the prompt applies is a function, and `gcd` and `lcm` of variables stay unevaluated.
Three of the tester's leads gave wrong rewards too, and are fixed: a permuted list where the prompt asks for an order, `\boxed 5.5` read as 5, and a JSON float with a rounding error.

**Search.** One reference of each shape in DeepScaleR, Omni-MATH, MATH, OlympiadBench, College Math, Minerva and Gaokao was mutated in five ways. The other mutants that scored 1 were equal values, or changed a name, a quantifier's letter, the words after "Yes", or the decimal after `\approx`, which the contract does not read.

**Benchmark.** The label of `qwen:4224` came from Math-Verify, which has this bug too: it took `a + b` for `(a + b) / gcd(a, b)`. It is now labelled wrong. The punctuation of a piecewise definition no longer matters, which removes two errors.

**Cost.** `VI` no longer answers the product `IV`. The rules' version is 6. Versions 5 and 6 agree on plain numbers, so those scores still bind in an upgraded run, and its verifiers keep those scoring cases.

**Tests.** tests/unit/environments/test_math_notations.py.
