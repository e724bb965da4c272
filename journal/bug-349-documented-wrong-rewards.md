# Four documented wrong rewards of `math`

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** `(x+1)^2` answered "Expand the square of x+1", and `x^2-3^2` a request to factor. A proof's statement and "It is not \boxed{7}" scored 1.

**Cause.** The scorer read no request in words, and no text before a box.

**Fix.** A prompt that starts with "Expand" or "Factor" requires that form. A row that only asks to prove its reference is skipped. A box directly after a negation is wrong; other prose is still not read.

**Tests.** tests/unit/environments/test_math_notations.py.

benchmarks/math_scorers.py scores rows without loading a file. Four of its outputs that are labelled correct answer two such proofs, which a run now skips.
