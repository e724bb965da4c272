# One account closed the tasks that it would fail

**Found by** an independent model tester of the known limits.

**How it showed.** Two keys of one account reported failures in turn, and closed 29 of 31 such tasks. With long samples, one key let leases age out,
and closed 91 of 91. All their trained samples had reward 1, and they were not throttled.

**Cause.** Each failure used up an attempt, whoever reported it, and a long task that aged out used up all. A failure counts against its worker only
once a sample wins the task, which a closed task prevents.

**Failed attempt.** While an account with recent deliveries had not tried the task, each account's failures counted once, and the task was offered
to other accounts first. An independent model tester of leases then stalled training in plain use: one account with 48 slots, one slow machine with 2 slots in
another, and one problem in eight that every worker fails. No faulty task closed until the small machine had failed it too, so they filled the
admission limit, and every worker was throttled. No version was published for 105 s, against 2 s in 0.5.0. That was worse than the bug, so the change was undone.

**Rejected.** An unconditional limit of one attempt for an account: in a fleet of one or two accounts, faulty tasks would never close.

**Fix.** The same rule, with two bounds. It applies only while the accounts that have not tried the task deliver over a quarter of the cell's
samples. If retries crowd out their deliveries, they fall below that, and the rule ends by itself. And a repeated failure counts as an eighth
of an attempt instead of none, so a faulty task closes even if nobody else asks for it. An age-out counts against its worker once another sample wins the task.
Both of the tester's scripts pass. In the run that stalled, the longest of 117 steps took 2 s.

**A way around the fix.** The shares were the counts that are halved every few lease durations. While a fleet waits for the learner they all decay, so an
account that held two leases for some seconds and then delivered one had "delivered" over three quarters, and closed the other's task in three attempts.
The rule now has its own counts, which are halved after 128 deliveries or a minimal step's, and not by time.

**Cost.** A task that is too long ages out twice before it is closed; the effect on efficiency was not measured. Accounts that deliver three quarters of a cell's
samples can still close tasks.

**Tests.** tests/unit/exchange/test_uncooperative_holders.py, and tests/reproductions/leases/slow_account_stalls_training.py.
