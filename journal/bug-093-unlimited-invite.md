# An invite without a limit grew the ledger's memory without bound

**Found by** an independent model reader of the project's records.

**How it showed.** By reading, and in a test of the state machine: one address enrolls up to 100 keys a second, and none is ever removed.

**Cause.** A worker's ID is its index in the cell's table, and samples, bans and credit refer to it, so a record is permanent.

**Fix.** An invite without `--max-uses` enrolls at most 200,000 machines, five times the registry that rollex is designed for. A machine with its own account takes
about 1.2 kB (`tracemalloc` over 3,000 enrollments), so one invite adds at most about 250 MB.

**Rejected.** Deleting idle keys: it needs another source of IDs in every cell and in the root, and one sample would keep a key alive.

**Cost.** Someone who floods an open invite can use it up. The operator then gives out a new one; enrolled machines keep working.

**Test.** `test_invite_without_max_uses_enrolls_a_bounded_number_of_machines` in tests/unit/exchange/test_scheduling.py.
