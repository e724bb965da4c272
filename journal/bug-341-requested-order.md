# A permuted list answered "Arrange in increasing order"

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** Copying the prompt's numbers scored 1.

**Cause.** A list without parentheses had no order.

**Fix.** It has one if the prompt asks for it: in increasing or decreasing order, from least to greatest, the first terms, or "respectively". The request must follow a verb such as "list", since problems also describe their data that way.

**Tests.** tests/unit/environments/test_math_notations.py.
