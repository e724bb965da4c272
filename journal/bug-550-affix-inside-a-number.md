# A held-out set was refused for a common prefix inside a number

**Found by** an independent model tester of the fix of [bug 498](bug-498-held-out-gaps.md).

**How it showed.** Training asks for the remainder of 0 to 999 by 4, and the held-out set for that of 1000 to 1099. The run was refused.

**Cause.** The held-out prompts' common prefix ended with "10". Without it, 1010 matched 10, and the answers are equal.

**Fix.** An affix ends at neither a letter nor a minus sign, and its incomplete sentence is removed only if it has no digit.

**Cost.** Copied questions are missed behind such an incomplete sentence, as in "In 3 steps, solve ...".

**Test.** `test_an_affix_does_not_include_part_of_an_operand`.
