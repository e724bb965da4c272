# Honest episodes that printed a set of tuples with `None` were rejected

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** On Python 3.11, all 45 episodes of one problem were irreproducible.

**Cause.** Before 3.12, `hash(None)` is an address.

**Fix.** The tool's driver gives `None` the hash that it has in 3.12.

**Rejected.** Turning off address randomization would not make two builds agree, and container profiles forbid it. A set of plain objects still has no fixed order.

**Tests.** `test_the_hash_of_none_is_that_of_every_python`.
