# A correct program in an indented code block scored 0

**Found by** an independent model tester, as a lead.

**How it showed.** A block scored 0 if its fence followed a list item's marker or was indented by a tab, or if its code was indented further than the fence.

**Cause.** Only the spaces before the opening fence were removed from the code.

**Fix.** Tabs count too. If no block defines a name of the tests, and the code continues no prompt, each block that does not parse loses its common indentation.

**Unchanged.** A completion without fences is the program as it stands, so an indented one fails as in plain execution.

**Test.** `test_a_block_may_be_wholly_indented` in tests/unit/environments/test_python_extraction.py.
