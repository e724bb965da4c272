# With cells, a late commit consumed a banned worker's samples

**Found by** an independent model tester of the core.

**How it showed.** The learner's link to cell 0 stalled after another cell had prepared a batch. A worker of that cell was banned, the link healed,
and the trainer got 36 of its samples 17 s after the ban.

**Cause.** A rank withdraws a stalled commit with a second command, which queued behind the first. The root compared only the bans that it had forwarded,
not a cell's own. A rank that was paused between its prepare and its commit had the same effect.

**Fix.** A prepared part has its cell's ban count. The root refuses the commit if the cell has reported more bans, or has not reported for 4 s. The rank then
withdraws the batch, and the other samples are claimed again.

**Cost.** Any ban between a prepare and its commit repeats that seal. A ban in a cell other than 0 can still lose to a commit that reaches the root before the cell's
next report: about 1 s, and at most 4 s of ledger time. Closing that window would need a third round for every seal.

**Tests.** tests/integration/learner/test_late_commits.py.
