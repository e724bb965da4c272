# Status counted a ban before the worker's prepared batch was refused

**Found by** an independent model tester of earlier leads.

**How it showed.** With the links to cell 0 stalled for a second, `GetStatus` counted a ban, and the trainer then got about 30 samples of that worker.

**Cause.** `GetStatus` and `GetLeaderboard` were missing from the requests that wait for the root.

**Fix.** The leaderboard waits. Status must answer in a cut-off cell, so it counts only the bans that the root has ([bug 211](bug-211-lost-cell-loses-bans.md)).

**Cost.** None beyond that bug's.

**Test.** `test_no_reply_shows_a_ban_that_the_root_lacks`.
