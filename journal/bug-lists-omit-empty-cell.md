# Lists silently omitted a cell that had lost its data

**Found by** an independent model tester of the operator's commands.

**How it showed.** Cell 1 restarted with three empty disks. `ban list`, `account list` and `account machines` exited with 0, without its records.

**Cause.** The commands accepted a cell with no run, as a new cell is.

**Fix.** A command that covers every cell first asks each whether it would accept the root's update. That is the check by which
[such a cell refuses to rejoin](bug-015-one-cell-restored-alone.md).

Status [names that cell](bug-077-unhealthy-cell-shown-as-healthy.md) too.

**Test.** `test_lists_fail_if_a_cell_is_empty_that_had_workers` in tests/unit/exchange/test_lost_cell_data.py.
