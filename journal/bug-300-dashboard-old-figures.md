# The dashboard showed old figures as live

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After a pause of its process it showed "live" over an old version. Badges stayed green while it was down, one dead ledger node gave no notice, and the chart repeated version 0's accuracy for later versions.

**Cause.** The state ignored the age of its last read and single nodes, and the page kept its last badges. A history point holds the latest value of each metric, and each was charted as a measurement.

**Fix.** A read that began over 15 s ago is "out of date", a dead node has a state and a notice, and a page without an answer drops its badges. A repeated value is not charted. The notice stays in view, a reload forgets a wrong token, and account names wrap.

The ledger records the backlogs' peaks between versions at each tick, so they outlast a restart of the dashboard. With several cells the chart shows the sum of the cells' peaks.

**Cost.** In the thinned part of the history, a measurement equal to the one before it is not charted.

**Tests.** `tests/unit/dashboard/test_monitor.py`, `test_learning_series_repeats_no_measurement`, `test_backlog_peak_outlasts_a_restart_of_the_dashboard` and the browser test.
