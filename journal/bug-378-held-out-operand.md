# A held-out set with another task was refused

**Found by** an independent model tester of the fixes.

**How it showed.** "Find the digit sum of:" and "Count the divisors of:", each with a number on the next line, were said to share a prompt.

**Cause.** The fix of bug 242 removes the lines that every prompt has. Only the number remained, and one answer coincided.

**Fix.** If fewer than two words remain, the adjacent line is part of the question.

**Cost.** A bare formula next to another instruction is not found, as in 0.7.0.

**Tests.** `test_an_operand_matches_only_with_its_task`.
