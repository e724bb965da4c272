# With slow disks, the learner got under a third of what they can write

**Found by** an independent model tester of the limits.

**How it showed.** 500 samples a second met disks for 187. 0.29 of that was trained on, and 992 sound tasks were closed.

**Cause.** The gateway's queue was bounded by bytes, which here was 45 s of writing. Stale payloads were still written, and their age-outs were charged to tasks.

**Fix.** The [intake budget](intake-budget.md) grants leases at the stores' rate. A gateway has the ledger check a stale commit before it writes the payload, since a repeat must still be acknowledged.
An age-out is charged to nobody while the reveals' latency is a sixteenth of the lease's age. The same case now trains on 0.95, and closes no task.

**Tests.** `test_cell_keeps_the_rate_of_its_slowest_stage`, `test_reveals_that_go_stale_in_a_gateway_are_charged_to_nobody`, `test_stale_payload_is_written_only_if_the_ledger_may_accept_it`
and `test_leases_are_shed_while_payloads_wait_longer_than_a_version_window`.

**Cost.** A worker that withholds samples is not throttled for those that age out while acknowledgements take many seconds.
