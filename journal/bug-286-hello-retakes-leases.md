# Two new keys stopped a default run by repeating `hello`

**Found by** an independent model reviewer of the state machine.

**How it showed.** The keys took one task of each group, and then omitted and listed those leases in turn. No step ended for minutes. At `max_lag = 0`, listing a reclaimed lease was enough.

**Cause.** `_resume_lease` was a second way to get a lease, with none of a demand's limits and no reissue delay. Each loss also restarted the delay of the whole group.

**Fix.** A lease resumes once, only if it ended with its session, and within the session's limit. So each lease can restart its group's delay twice at most.

The worker is still told that any other lost lease is worth finishing while its task is open. Listing it as lost would have been simpler, but an honest worker whose lease was reclaimed just
before a reconnection would drop a sample that can still win. The delay stays one for each group: a task that inherited an elapsed delay would let its holder choose when it is offered.

**Cost.** Two appended fields of a group. After a second outage of its connection, an honest worker's task may also be leased to another worker.

**Tests.** tests/unit/exchange/test_resumed_leases.py.
