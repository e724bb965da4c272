# After a move, `ban report` named a poisoned checkpoint as clean

**Found by** three independent model testers: of cells, of recorded histories and of the operator's commands.

**How it showed.** A machine delivered in cell 0, was moved, and was banned. The report covered only the new ID, so `last_clean_checkpoint` had been
trained on hundreds of its samples. Exported rows of the old ID were not flagged, the old ID "was never banned", `ban verify` of a forwarded
verdict blamed the operator, and `account machines --by-release` counted the machine twice.

**Cause.** A move gives a machine a second worker ID, and each reader looked at one.

**Fix.** `list_machine_records` finds both records by public key, and reports, `ban verify`, `sample show` and exports use it or the same merge. Cell 0
shows an old ID as banned until the new cell has confirmed a forwarded ban, and is read first, so no moment shows neither. Only queries changed, so
moves that 0.5.0 made are covered.

**Rejected.** `previous_worker_ids`: `run new` drops it, and it leads only from the new ID to the old.

**Cost.** These commands need the machine's new cell also for its old ID. `account machines --json` has one more field, `moved_to_cell`.

**Test.** tests/unit/exchange/test_moved_machines.py.
