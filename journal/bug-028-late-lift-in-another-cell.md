# With cells, a timed-out `ban remove` lifted a later ban

**Found by** an independent model tester of request histories.

**How it showed.** A proxy delayed a `ban remove` for cell 1 until the command timed out. `ban add` of the machine's old ID, or `invite create`,
then succeeded. The delayed request still lifted the ban.

**Cause.** A log orders only its own conditional commands, and the later command went to cell 0. A forwarded ban was not conditional, and
changed nothing for a worker that was still banned.

**Fix.** Before its first conditional command, the command line sends `FenceCommands` to every other cell (admin/fencing.py). A forwarded ban also
fences its cell, so `ban add` of an old ID holds even if the operator cannot reach that cell.

A cell that the next command cannot reach gets no fence. So each command also carries its timeout, as a term and a value of that term's leader's
monotonic clock, and the leader drops one that arrives later. The client derives the value from a status reply, so it is never late, and only the clocks' rates matter.

**Rejected.** Failing a command while any other cell is unreachable: one cell's outage would then prevent every ban. Passing the fence through the
root: the cell would have to read the root before each command, and so could not ban by hand while it is cut off.

**No fix is possible** for a command that the leader accepted in time and could not commit, short of that refusal. The entry may be on a majority of disks, so it cannot be
withdrawn, and it commits when the quorum returns. The next command therefore still names a cell that it cannot reach. It also [outlasts an interrupted command](bug-interrupted-command-arrives-late.md).

**Cost.** One more command in each other cell, and 10 s once in a process if a cell is down.

**Tests.** `test_command_in_one_cell_cancels_a_late_one_in_another` and `test_command_that_arrives_after_its_timeout_has_no_effect` in
 tests/integration/promises/test_late_commands.py;
tests/unit/exchange/test_late_lift_in_cell.py. tests/integration/cluster/test_unknown_outcome.py tests the report of the case that cannot be fixed.
