# With cells, a late commit consumed a banned worker's samples

**Found by** an independent model tester of the core.

**How it showed.** The learner's link to cell 0 stalled after another cell had prepared a batch. A worker of that cell was banned, the link healed,
and the trainer got 36 of its samples 17 s after the ban.

**Cause.** A rank withdraws a stalled commit with a second command, which queued behind the first. The root compared only the bans that it had forwarded,
not a cell's own. A rank that was paused between its prepare and its commit had the same effect.

**Fix.** A prepared part has its cell's ban count. The root refuses the commit if the cell has reported more bans, or has not reported for 4 s. The rank then
withdraws the batch, and the other samples are claimed again.

That left the time until the cell's next report, about 1 s. So the cell now withholds every reply that could show a ban while the worker has a
prepared sample, until it hears the batch's outcome or that the root has the ban (exchange/pending_bans.py). The ban excludes the other samples at once,
and clients repeat their calls. Every commit that the root accepts then precedes the first sight of the ban.

**Rejected.** A third round in which each cell confirms its part: every seal would pay for it, and the root's record of a batch would no longer be final.

**Cost.** Any ban between a prepare and its commit repeats that seal. A ban of a worker with a prepared sample delays its cell's replies to gateways,
verifiers and lists until the seal ends, by at most about 1 s, or for as long as the cell is cut off from the root.

**Tests.** tests/integration/learner/test_late_commits.py.
