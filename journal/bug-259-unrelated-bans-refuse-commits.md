# With several cells, any ban refused unrelated commits, and `ban report` needed a trainer

**Found by** an independent model tester of cells.

**How it showed.** While 1,500 offline machines were banned, steps of 2.6 s took up to 33 s. If the trainer died between a prepare and its commit, `ban report` failed until a trainer started.

**Cause.** The root compared counts of bans, so any ban since the prepare refused the commit. Only the rank, the step's end or a new session then aborted the batch.

**Fix.** The root refuses a batch only if a seal would no longer take one of its samples (`list_invalid_batch_ids`): the worker is banned or suspected, or the sample is due for an audit, as after a
ban in its account. Another cell reports such batches with the ban, and aborts them once the root has refused them. Cell 0 aborts them in the ban's entry, and remembers their IDs.

A ban that cell 0 forwards is not yet known to the cell, so a part carries four bytes of each of its workers' keys. The IDs that moved machines had in cell 0 would have been smaller, but a cell
forgets them when a run ends.

**Cost.** A prepare outside cell 0 reads each sample and worker once more, and a commit is up to four bytes longer for each sample. A single cell's seal is unchanged.

**Tests.** tests/unit/exchange/test_bans_between_phases.py.
