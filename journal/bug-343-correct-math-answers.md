# Some correct `math` answers scored 0

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** `\frac{1}{-2}`, `\log_e 2`, `\gamma+\lambda`, 0.3 for a JSON float with a rounding error, and 7 for "Answer: She has 7 apples."

**Cause.** The first was no literal, the parser refused the second and read `\gamma` as a function, the float kept all its digits, and the sentence was stored as text.

**Fix.** Three rewrites, a float loses a final rounding error, and a row whose reference states a count in words is skipped.

**Tests.** tests/unit/environments/test_math_notations.py.
