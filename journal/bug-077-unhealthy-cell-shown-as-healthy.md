# A cell that was cut off or unread was healthy, and status blamed the learner

**Found by** an independent model tester of cells.

**How it showed.** With the online workers in cell 1 and that cell cut off from cell 0, training stopped. Status gave the cell no problem, and said that the
learner "does not publish". A cell that only the learner could not reach was healthy too, while all of its samples expired.

**Cause.** Status detected a partition only once the cell was two versions behind, which never happens if steps need it. "Read by the learner" means only that
its configuration lists the cell.

**Fix.** Status asks the root which cells have stopped reporting. That also names a cell that refuses the root because it has lost data. A stall's cause names
the cells that it leaves out.

A rank that has suspended a cell tells the root each second that its call is still unanswered, and status names that cell too.

**Rejected.** Inferring it from steps without samples, which would also name a healthy cell whose first samples have just arrived.

**Tests.** tests/unit/admin/test_cell_problems.py.
