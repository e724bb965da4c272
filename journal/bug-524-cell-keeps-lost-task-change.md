# A cell kept a task change that cell 0 had lost (partly open)

**Found by** the search for other cases of [521](bug-521-forwarded-ban-index-reused.md). Only unit tests have shown it.

**How it showed.** Cell 0 resumed from old disks with `--trust-disk`, and had lost a task change or a problem weight but no version, so the run continued. Another cell kept the lost one, and ignored the next.

**Cause.** A cell takes only a number above its own, and the root assigned the lost number again.

**Fix.** The rule for [lost versions](bug-root-behind-another-cell.md) now covers both. A cell that reports a higher number than the root's stops the run, and status names `run new --from-version`.
A cell also refuses another schedule with its own revision. Giving the cell the root's schedule was rejected, because its open leases have the lost settings.

**Cost.** Such a run needs `run new`, even if its trainer would have repeated the same change.

**Open.** Weights that are set after the loss and before the cell's first report can reach the cell's number, and the cell then ignores them. A digest as in 521 does not fit, since the root keeps only each problem's last weight.
By reading, a cell also ignores a manifest with the revision of a lost one, until the next.

**Tests.** tests/unit/exchange/test_reused_numbers.py. `test_weight_that_precedes_the_first_report_arrives_or_stops_the_run` is expected to fail.
