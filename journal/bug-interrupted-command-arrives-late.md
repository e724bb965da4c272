# An interrupted admin command took effect after the next one

**Found by** the model that fixed [the late lift](bug-028-late-lift-in-another-cell.md).

**How it showed.** A command for cell 1 was interrupted while its request was delayed. The next command could not reach that cell, and finished. The request then arrived, and ran.

**Cause.** A request is valid for 10 s, but the next command gave up its fence after 5 s.

**Fix.** The fence's timeout is 10 s too. Every earlier command is then in a log, or never will be.

**Left.** An entry that was logged in time commits once the cell has a quorum. A second phase would only move the problem to its own entry, and an expiry would undo acknowledged commands, since a replica cannot know whether the reply arrived.
The entry precedes every later command in that cell's log.

**Cost.** With a cell down, a command that changes anything waits 10 s instead of 5, a ban too.

**Test.** `test_interrupted_command_has_no_effect_after_one_that_cannot_reach_its_cell` in tests/integration/promises/test_late_commands.py.
