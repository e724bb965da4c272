# Gateways overloaded after a failover, and workers stayed on a slow one

**Found by** a model reader of the journal. An independent model reviewer found the two cases that the first fix left.

**How it showed.** A surviving gateway had an acknowledgement p99 of 6 to 9 s. One with four cores of steal kept all its workers.

**Cause.** A backlog was written in series by one of eight slots. A gateway sent workers away only if its event loop lagged by 0.1 s, and a worker left only one that was silent or had no ledger.

**Fix.** A backlog uses all write slots. Whoever can measure a delay acts on it:

| Delay | Rule |
|---|---|
| In the gateway or behind it | A process whose reveals take 0.1 s longer than twice the cell's for 10 s sends a quarter of its workers away, however few they are. With neither a lag nor a backlog it may only be far from the ledger, so the margin is 2 s. This also works for 0.7.0's workers |
| On the gateway's link to the workers | A worker moves once requests over 1 s old have added up to between 45 and 135 s. For 30 minutes only a failover returns to that gateway |
| In most gateways, or in the cell | Nobody moves, and the [intake budget](intake-budget.md) limits the leases. A worker knows this case from prompt pongs |

With one of three gateways on a tenth of a core, that one went from 630 to 355 workers within 30 s, and the share of all acknowledgements within 0.25 s rose from 0.69 to 0.97 (one run).
With 2.5 s added to one of two gateways' replies, a real worker moved after 120 and 140 s in two runs, and went from 2.4 to 3.3 samples a second. Before, it stayed for the 260 s of the run.

My first version counted requests over 2 s old, and stayed in that run too: a worker sees a request's age only while a ping is unanswered.

**Tests.** `test_gateway_sends_workers_away_only_if_the_others_are_faster`, `test_gateway_that_is_slower_than_the_others_sends_workers_away`, `test_backlog_uses_concurrent_writes`,
and `test_worker_leaves_a_gateway_that_answers_every_request_late` with the four tests after it. The rule for a few workers has not run on real processes.

**Cost.** A move takes 10 to 12 ms of the gateways' CPU time, and returns the leases of a grant that is in flight: 13 for 275 moves. A worker whose own link is that slow tries each gateway once in 30 minutes.
