# A set changed its order at `python`'s process boundary

**Found by** an independent model tester of rewards. A correct program scored 0 if a test depended on the order of a set's items.

**Cause.** The order depends on the hash table's size and on the history of insertions and removals. The other process inserted the items into a new set.

**Failed attempt.** A random search for an insertion order restored 85 of 100 sets of 50 integers, and none whose table removals had left oversized.

**Fix.** The sender reads its table's layout with `ctypes`. The receiver fills those slots with placeholders, and exchanges them for the items one at a time.
It uses only set operations for that, so a false layout from the program can change only the order. It writes two fields directly: the
position of `pop`, which CPython masks, and the type of a new set that must be a `frozenset`.

**Cost.** The code depends on CPython's `PySetObject`. 12,000 random sets kept their layout on each of 3.11.7, 3.13 and 3.14.
Sending a set of a million integers takes about 0.7 s longer. An instance of a subclass of `frozenset` can still change its order.

**Test.** `test_a_set_keeps_its_iteration_order` and `test_a_set_that_both_processes_change_has_the_order_of_a_local_one` in
`tests/unit/environments/test_python_boundary.py`.
