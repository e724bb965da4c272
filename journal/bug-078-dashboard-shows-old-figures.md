# Bug 78: opened during an outage, the dashboard showed the previous visit's figures, at first as live

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** Version 118 and 2 bans instead of 232 and 5, with "Last step 121 s ago". At the start of an outage, those figures had a green "live" for two seconds.

**Cause.** The overview and the bans were read only for a request. The state came from the last poll, even if the request's own read had just timed out.

**Fix.** Every poll refreshes the overview and the bans, and all pages of bans come from one index. A refresh starts with a query of cell 0, and if it
fails, the state is "out of date". The notice gives the figures' age. Samples are read in their own task, so a slow store does not make the figures out of date.
A page that was hidden says "connecting" until it has new data.

**Cost.** An idle dashboard now loads the ledger as one open page does. A page that is open when an outage begins says "live" for up to about 5 s more.

**Tests.** `test_page_opened_in_an_outage_has_the_figures_from_just_before_it` in `tests/integration/dashboard/test_dashboard.py`, and `test_reports.py` beside it.
