# Held-out results accepted training data, keep forgeries, and omit slow answers

**Found by** an independent model tester of the documents' caveats.

**How it showed.** `run add-set --held-out` took the training file with another `instruction`, or as chat messages. A policy that is never correct had 14 of 308 after its forgers were banned. One whose correct answers take six steps had 0.00 instead of 0.5.

**Cause.** Prompts were compared with their templates. A ban does not correct the sums of a held-out set, and its samples have the staleness limit of training samples.

**Fix of the first.** Two problems also match if they have the same answer, and the same text apart from spaces and the lines that every prompt of their set has. Removing common words instead would equate "Add 2 and 2" with "Multiply 2 and 2". So an instruction on the question's own line still hides a match.

**Still open.** The other two, for which no fix has been tried. They need sums for each worker, and leases without `max_lag`. `rollex eval run` has neither fault.

**Tests.** `test_a_held_out_question_is_found_under_another_template`. tests/unit/exchange/test_held_out_results.py is expected to fail.
