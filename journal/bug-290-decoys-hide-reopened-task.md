# A worker could pass a reopened task to a colluder

**Found by** an independent model tester of the source.

**How it showed.** One key kept 28 groups reopened, a second released tasks whose seeds it knew, and a third asked for 64 leases. It got 6 of 6 tasks.

**Cause.** A demand looked at the first `count + 16` reopened groups, and only then dropped those whose secret offer time had not come. So only a large demand saw the groups behind the decoys.

**Fix.** Groups wait in a heap by offer time, and a demand's list is cut from the offered ones alone.

**Rejected.** Filtering before the cut, without new state. After a gateway's loss, each demand would scan thousands of waiting groups.

**A second way.** The tester's script still showed the bug. The decoys are 200 tasks, which 12 workers need a minute for. After 5 s every group was overdue, and any key could take it.

The 5 s exist for a fleet without delivery credits. So an overdue task now needs a credit as long as a session with one has taken a reopened task in the last 5 s. Other sessions get new tasks meanwhile.
In an overdue step the queued groups do not count toward the task limit, so such tasks are admitted. Otherwise one slow key could keep a reconnected fleet off the tasks of a lost gateway.
The script's third key gets 0 of 6, in 3 of 3 runs.

**What failed.** My first version let any key in while the step was overdue and admission was blocked. The third key's own demand blocks admission in a small cell, and it got 4 of 6.
The second also kept a task's last holder and unreliable workers out, whose own takes then delayed the next group by 5 s. That stalled `test_blocked_checks.py` and `test_random_disk_use.py`.

The third let a reliable worker hold as many queued tasks as it had ever delivered samples, so a colluder with a history could take the head of the queue. A new task serves the same purpose: its delivery earns the credit.

**Cost.** One heap entry for each reopening. A state of format 6 gets its heap when it is opened. While a queue drains at the task limit, a session without a credit gets no task until the step is overdue. The cell may then exceed its task limit by the queued groups.

**Tests.** `tests/unit/exchange/test_open_step_progress.py`, from `test_groups_that_wait_for_their_offer_hide_no_offered_group` on.
