# A cell keeps a task change that cell 0 has lost (open)

**Found by** the search for other cases of [521](bug-521-forwarded-ban-index-reused.md). Only a unit test has shown it.

**How it shows.** Cell 0 resumes from old disks with `--trust-disk`, and has lost a task change but no version, so the run continues. Another cell keeps the lost change, and ignores the next one.
By reading, the same holds for problem weights and for the manifest's revision. `run new` resets all three.

**Cause.** A cell takes a schedule only if its revision is higher than its own, and the root assigns the lost revision again.

**Not fixed.** No fix was built. Treating a cell with a higher revision as ahead of the root misses a change that precedes the cell's first report.
A cell cannot take a differing schedule of an equal or lower revision either, since its leases depend on its own, and a late update has a lower one. It needs a lineage check like that of the weights hashes.

**Test.** `test_task_change_arrives_or_the_run_stops_although_a_lost_change_had_its_revision` in tests/unit/exchange/test_reused_numbers.py, expected to fail.
