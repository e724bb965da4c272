# A metadata field became a row's choices

**Found by** an independent model tester of the fixes.

**How it showed.** With model outputs in `candidates`, the correct 1 scored 0 for "What is 5 - 4?". With a `wrong_answer` field, "Find the x for which" was malformed, and enough such rows refused the file.

**Cause.** The fix of bug 367 took any "which" or "following" for a selection, and any small integer for an index.

**Fix.** A selection is a clause that starts with "which", "choose" or "select", or has "which of", "which one" or "among the following". Without one, `candidates` and a single `options` item are choices only if the answer is one of them or a letter.

**Cost.** An index into `candidates` is taken for the answer if the question has no such words, as in 0.7.0.

**Tests.** tests/unit/environments/test_math_fields.py.
