# `math` rewarded a reversed list although the prompt asked for an order

**Found by** an independent model tester of the learner and rewards.

**How it showed.** MATH's "What are the four integers in increasing order?" and "first write the length of BP, then a comma, and then the length of QT" accepted any order. So did a request that a hint or "What is the new list?" followed.

**Cause.** Only verbs such as "list" requested an order, and nearly every later "find", "what" or "how" cancelled it.

**Fix.** Any request has an order if its main clause names one. A later request cancels it only if it is no hint, and its object is neither the list nor the working.
Two smaller rules: a request for a restriction allows a negated box, and a box without braces ends at a `\quad` before an equation.

**Published rows.** Of 18,035, only the three reversed lists above change their score. No score of `benchmarks/math_scorers.py` changes among the 72 outputs that the changed rules can reach.

**Tests.** `test_a_list_has_the_order_that_the_prompt_requests` and `test_a_form_or_negation_of_something_else_keeps_the_reward` in tests/unit/environments/test_math_notations.py.
