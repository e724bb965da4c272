# `math` refused a choice's letter that was also a word of the question

**Found by** an independent model tester of clients, in AQuA's test rows.

**How it showed.** `#### A` scored 0 if the question began "A car ...", on 26 of 254 rows. `#### (A)` scored 1.

**Cause.** The rule that a prompt's own formula is no answer took the word for a formula that equals the reference `(A)` in another form. 0.7.0 has the fault too, but the fix of bug 228 gave every row with `choices` such a reference.

**Fix.** A choice's label has no form to require. Nor is it the statement of a proof, for which one row of MMLU with "show that" was skipped.

**Cost.** None. A bare letter no longer goes through SymPy.

**Test.** `test_letter_of_a_choice_scores_although_it_is_a_word_of_the_question`.
