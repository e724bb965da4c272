# An honest worker on a newer Python was banned

**Found by** an independent model tester who followed the newcomer's guides.

**How it showed.** An answer with U+11F53, a digit since Unicode 15, scored 1 on Python 3.13 and 0 on the verifier's 3.11.

**Cause.** `\d`, `\w` and `int` follow the interpreter's Unicode tables, and the score counted as reproducible.

**Fix.** It does not if the final text, the reference or the prompt has a character that Unicode 3.2 lacks, and that this interpreter takes for a letter, a digit or a space, or does not know. The verifier applies that too, which covers workers of 0.7.0. A known emoji still lets a false score convict.

**Test.** `test_a_character_that_some_python_lacks_convicts_nobody`.
