# One account closed the tasks that it would fail

**Found by** an independent model tester of the known limits.

**How it showed.** Two keys of one account reported failures in turn, and closed 29 of 31 such tasks. With long samples, one key let leases age out,
and closed 91 of 91. All their trained samples had reward 1, and they were not throttled.

**Cause.** Each failure used up an attempt, whoever reported it, and a long task that aged out used up all. A failure counts against its worker only
once a sample wins the task, which a closed task prevents.

**Fix.** While an account with recent deliveries has not tried the task, each account's failures count once, and for at most half of `max_attempts`.
The task is offered to other accounts first. A long task that aged out now counts against its worker if another delivers it.

**Rejected.** An unconditional limit of one attempt for an account: in a fleet of one or two accounts, faulty tasks would never close, and would
fill the admission limit.

**Cost.** A task that really is too long is generated twice. A slow machine whose long tasks others finish is now throttled, as with short tasks.
Several accounts that collude can still close a task.

**Test.** tests/unit/exchange/test_uncooperative_holders.py.
