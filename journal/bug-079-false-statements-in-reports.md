# Bug 79: the dashboard and `ban list` made false statements

**Found by** an independent model tester of the dashboard, in Chromium.

| Statement | Cause | Fix |
|---|---|---|
| "No sample has been trained on yet" beside 16,640 trained samples | Only the latest IDs are searched | The text says that, unless the count is 0 |
| An earlier run's ban had its version and counts shown as this run's | `summarize_ban` dropped `is_from_earlier_run` | The summary has it, and both lists mark the version |
| After a wrong token, an outage had no notice | One state held both | The badge names the token, and the notice the outage |
| "896 verified samples" above "Ready samples 640" | The first includes those that the open step has trained on | The cause says so |
| "fewer than two blob stores answer" after replicas resumed | Nodes get 1 s to answer and the query 3 s, so a report mixed both states | Nodes are asked again if the query has succeeded without them |
| "live" for 11 s while the dashboard hung | Only the request's timeout of 10 s ended it | The page says "disconnected" after 4 s without an answer |
| The backlog chart missed a stall's peak | The ledger records backlogs at publications only | The dashboard adds the largest that it has polled in each step |

**Cost.** The peaks are in the dashboard's memory, so its restart loses them.

**Tests.** `tests/integration/dashboard/test_dashboard.py` and `test_reports.py`, `test_replicas_that_resume_during_a_poll_are_no_outage_of_stores` in
`tests/unit/admin/test_stalls.py`, and `test_backlog_of_a_stall_stays_in_the_history` in `tests/unit/dashboard/test_timeline.py`.
