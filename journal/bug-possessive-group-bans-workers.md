# On Python 3.11.2, `math` gave 0 to an answer with a unit, and honest workers were banned

**Found by** an independent model tester of rewards. No release had the bug.

**Symptom.** With servers on Debian 12's Python 3.11.2 and a worker on 3.11.7, `#### 18 dollars` scored 0 on the verifier and 1 on the
worker, which was banned for an overclaim.

**Cause.** `_QUANTITY` matched scale words such as "dozen" with a possessive group, `(?: word)*+`. In 3.11.2, a failed iteration of such a
group keeps the characters that it consumed, here the space before the unit.

**Fix.** A greedy group and a negative lookahead. The two other possessive quantifiers in `src/` repeat one character, which 3.11.2
matches correctly. There is no atomic group. The fix has no cost.

**Test.** `tests/unit/environments/test_regex_portability.py` rejects such groups on any interpreter.
`tests/reproductions/rewards/older_python_bans_honest_workers.py` runs both interpreters.
