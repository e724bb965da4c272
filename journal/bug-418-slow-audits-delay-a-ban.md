# With slow audits, a ban took one audit more than the cell has hosts

**Found by** the workload's history check, in a full-size overload run with three active verifier hosts: "P4b: worker N was caught and later is not banned".

**How it showed.** For a sample whose audit takes 35 s, hosts A, B and C reported a mismatch at 0, 37 and 74 s, and the worker was not banned. Its samples were held from the first vote, so P4c held.

**Cause.** A vote [expires after 5 s](bug-318-old-vote-bans-honest-workers.md), and a check ran on one host at a time. So each vote expired the one before, until some host happened to get the check again.

**Fix.** The rule for a quorum is the same, but two hosts now run at once. When a further host first renews its lease on a check with a vote for a ban, the hosts that have voted get it too.
An equal result renews their vote. A rerun that ends after the other's run repeats a vote around it, and one that ends under 5 s before is recent: both ban.
Otherwise the host of the expired vote is preferred for the next run, in every dispute. A rerun that ends after its check is dropped, since it would reopen the check again and again.

| Seconds from the first vote to the ban, with checks of 35 s (test_reruns.py) | 2 hosts | 3 hosts | 6 hosts |
|---|---|---|---|
| Before | 70 | 105 | 210 |
| Now | 36 | 36 | 36 |

On real processes (`rollex bench run`, 3 hosts, 30 workers of which 15 forge, audits of about 22 s, 80 s, one run each), 4 forgers were never banned before, and others took up to 46 s.
Now all 15 are banned, within 26 s of their first vote.

**Rejected, by reasoning.**
- Only preferring the expired vote's host always takes three runs in series.
- Expiring a vote when its host gets the rerun would let a faulty host avoid its exclusion by not answering.
- Rerunning for as long as the other host runs would let a slow standby occupy the fast host's slots.
- Three equal votes at any distance are no quorum: three hosts can be faulty one after the other.

**Cost.** One more run for each vote on a suspected check that takes 1 to 5 s, or whose vote is outvoted. Fields are appended to a vote, a queue's key and a verifier's assignments.

**The checker.** It expected a ban once two hosts had reported, which has been wrong since votes expire. A ban is now due after two hosts' reports within 5 s, a host's two reports around another's,
or four hosts' reports. After any two hosts' reports, it is due within 60 s plus twice the time since the first.

**Tests.** tests/unit/exchange/test_reruns.py, and `test_ban_is_due_by_the_times_of_the_votes` in tests/unit/checker/test_predicates.py.
With the simulated verifiers changed to renew 80% of their leases, 87 seeds with a faulty host had 247 reruns and no violation.
