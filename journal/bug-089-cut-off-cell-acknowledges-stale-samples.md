# A cell that was cut off from the root acknowledged stale samples

**Found by** a model's review of the project's records, and again by an independent model tester of request histories.

**How it showed.** During a partition, a cell acknowledged samples that were already stale, and showed stale samples as waiting. After `run new`
it acknowledged samples of the ended run, which were then deleted. The docs and the checker exempted this.

**Cause.** A cell judged staleness by the last version that it had received.

**Fix.** The leader delays each reveal and each read of samples until a linearizable read of the root, begun after the call arrived, shows a run,
epoch and version that the cell has (ledger/replica/root_barrier.py). Delayed reveals use up a gateway's calls, so heartbeats stop too. The leader
therefore stops ledger time while it is blocked; otherwise honest workers would lose their leases and be throttled. The exemptions are deleted.

**Rejected.** A lease from the root would save the round trip. In ledger time it is unsafe, because a paused cell's time stops. In host time it depends on
the clocks' rates, and `run new` and every publication would have to outwait it.

**Cost.** A round trip to cell 0 for each acknowledgement, and no acknowledgement in any cell while cell 0 is down.

**Tests.** tests/integration/replica/test_root_barrier.py; `test_cut_off_cell_delays_a_stale_reveal_and_then_refuses_it` in tests/integration/promises/test_cells.py.
