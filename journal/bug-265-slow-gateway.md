# Gateways overloaded after a failover, and workers stayed on a slow one (partly open)

**Found by** a model reader of the journal.

**How it showed.** A surviving gateway had an acknowledgement p99 of 6 to 9 s. One with four cores of steal kept all its workers.

**Cause.** A backlog was written in series by one of eight slots. A gateway sent workers away only if its event loop lagged by 0.1 s, and a worker leaves only one that is silent or has no ledger.

**Fix.** A backlog uses all write slots. A process whose reveals take 0.1 s longer than twice the cell's for 10 s, and which has a lag or a backlog, sends a quarter of its workers away.
If most gateways are slow, the [intake budget](intake-budget.md) limits the leases instead.

The rule is the gateway's, because a worker cannot tell a slow gateway from a slow cell, where moves only add load. It also works for 0.7.0's workers.
With one of three gateways on a tenth of a core, that one went from 630 to 355 workers within 30 s, and the share of all acknowledgements within 0.25 s rose from 0.69 to 0.97 (one run).

**Tests.** `test_gateway_sends_workers_away_only_if_the_others_are_faster`, `test_gateway_that_is_slower_than_the_others_sends_workers_away` and `test_backlog_uses_concurrent_writes`.

**Open.** A worker still stays if the delay is on the gateway's link to the workers, or if the process has at most 32. An independent model reviewer found that,
so `test_worker_leaves_a_gateway_that_answers_every_request_late` is still expected to fail.

**Cost.** A move takes 10 to 12 ms of the gateways' CPU time, and returns the leases of a grant that is in flight: 13 for 275 moves.
