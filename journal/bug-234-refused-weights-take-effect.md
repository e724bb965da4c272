# A refused `set_problem_weights` turned off most problems

**Found by** an independent model tester of the documents' caveats.

**How it showed.** A call that set all 4,200 weights to 0 was refused, and afterwards every sample came from the last 104 problems. Its key counted as used.

**Cause.** Each part of 2,048 weights was a command of its own, and only the last left no problem to draw.

**Fix.** The client asks what the later parts will add to each set's total, and every part carries that sum. So the ledger refuses the first part of a call whose result is invalid.

Staging the parts and applying them in one entry would also cover another rank that sets zeros at the same moment. It was not built: that entry's time grows with the call, and the cells take
weights in parts anyway. In that race a later part is still refused, and at least one problem stays drawable.

**Cost.** One query for each further part of a call that has a zero.

**Test.** `test_refused_call_in_parts_changes_nothing`.
