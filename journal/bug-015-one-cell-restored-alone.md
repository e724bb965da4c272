# One cell could be restored alone, which lost records and repeated sample IDs

**Found by** an independent model tester of recovery.

**How it showed.** After a restore of two cells and more training, cell 1's restore was repeated. It rejoined, `export` omitted what it had consumed since,
and 176 sample IDs reached the trainer twice.

**Cause.** A cell compared only the first run's ID and its worker count with what the root knew of it.

**Fix.** Each report carries the cell's epoch, version and last sample ID, which only grow, also across runs. The root keeps the highest and sends it with each
update, and a cell that is behind it, or has fewer bans, refuses to follow. A backup's cells are reconciled with its root, so a whole restore passes.

**Rejected.** A check in `backup restore`: cell 0 is normally stopped then. The version alone: a cell acknowledges samples while the root's version stands still.

**Cost.** A cell that `--trust-disk` leaves behind its last report now needs a restore too. It would otherwise give out sample IDs again.

**Test.** tests/unit/exchange/test_lost_cell_data.py.
