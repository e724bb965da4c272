# A cell trained on problems of weight 0

**Found by** an independent model tester of cells.

**How it showed.** After a call that set 300,000 weights to 0, cell 1 opened groups for those problems for several versions.

**Cause.** An update has at most 16,384 weights. A cell that lacked some got about one update a second, counted as
current, and drew with the weights that it had.

**Fix.** Each update names the root's latest weight, and a cell opens no group until it has that one. Missing weights end
the cell's long poll, and keep it from counting as current, which the learner waits for.

**Cost.** Such a cell opens no group for a second or two. One that is cut off still draws with the weights that it knows.

**Test.** `test_cell_opens_no_group_and_asks_for_more_until_it_has_every_weight` in tests/unit/exchange/test_late_settings.py.
