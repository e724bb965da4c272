# `math` loaded rows that it could not use

**Found by** an independent model tester of the clients, in process.

**How it showed.** A one-line `solution` in prose, or with `\framebox`, became the reference as a whole, so every answer scored 0. With reward functions, an integer
of over 64 bits in any field raised `OverflowError` without the row's line.

**Cause.** Any single line was taken for a final answer. The fields were first encoded when the whole set was stored.

**Fix.** `\framebox` is a box. A `solution` that is a capitalized sentence of four words or more, with a full stop and no marker, is skipped with its line. The large integer is refused with its line.

**Failed attempt.** The first version also skipped "The answer is 42.", as another independent model tester showed. A third saw that a comma after the first word hid a sentence.

**Tests.** `test_a_sentence_in_the_solution_field_is_no_reference` and `test_a_column_that_cannot_be_stored_is_refused_with_its_line` in tests/unit/environments/test_math_problems.py.
