# An account's samples were trained on for minutes after its ban was listed

**Found by** an independent model tester of the system's limits.

**How it showed.** `ban add --account` banned about 50 machines a second. With 6,000 machines, the learner sealed 44,605 of the account's samples during the command.

**Cause.** The command submitted one `AddBan` for each machine, and each walked the whole account to put it on probation.

**Fix.** `SetAccountBan` queues a ban for every machine in its own entry, and at once bans those with a prepared sample. Ticks drain the queue, and a seal first bans the queued workers of its samples.
The queue survives an interrupted command, a backup and a run's end. Each queued ban starts only its own machine's probation.

Banning every machine in the one entry was rejected without a measurement: its time grows with the account's leases, and a long entry makes the leader resign. Writing all records at once and only
deferring the exclusion would have broken the invariant that a banned worker has no session.

**Cost.** One appended field. A queued machine can still get leases until a tick reaches it.

**Tests.** tests/unit/exchange/test_account_bans.py.
