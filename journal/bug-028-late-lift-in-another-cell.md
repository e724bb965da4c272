# With cells, a timed-out `ban remove` lifted a later ban

**Found by** an independent model tester of request histories.

**How it showed.** A proxy delayed a `ban remove` for cell 1 until the command timed out. `ban add` of the machine's old ID, or `invite create`,
then succeeded. The delayed request still lifted the ban.

**Cause.** A log orders only its own conditional commands, and the later command went to cell 0. A forwarded ban was not conditional, and
changed nothing for a worker that was still banned.

**Fix.** Before each conditional command, the command line sends `FenceCommands` to every other cell (admin/fencing.py). A forwarded ban also
fences its cell, so `ban add` of an old ID holds even if the operator cannot reach that cell.

**Rejected.** Failing a command while any other cell is unreachable: one cell's outage would then prevent every ban. Such a cell is named on
stderr instead, and a late command can still take effect there.

**Cost.** One more command in each other cell, and 5 s once in a process if a cell is down.

**Tests.** `test_command_in_one_cell_cancels_a_late_one_in_another` in tests/integration/promises/test_late_commands.py;
tests/unit/exchange/test_late_lift_in_cell.py.
