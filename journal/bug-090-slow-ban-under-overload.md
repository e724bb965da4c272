# One ban came 5.4 s after its failed audit

**Found by** the independent check of 0.5.0, on an overloaded machine: 1 of 266 bans missed that check's limit of 5 s. The history of that run was not available.

**Reproduced** on 0.6.0 with tests/history_check: two cells on two cores, no injected fault, and busy loops on the same cores.

| Busy loops | Audits that banned | Median from the mismatch to the return of the `fail` | Maximum |
|---|---|---|---|
| 12 | 14 | 0.21 s | 1.53 s |
| 48 | 15 | 0.59 s | 5.07 s |

The slowest ban came just after the loops started, with no election and no violated predicate:

| Seconds after the mismatch | Event |
|---|---|
| 0.41 | The verifier has repeated its self-test, and sends `suspected` |
| 2.00 | That report returns |
| 3.98 | The other verifier has got the audit and its payload, and finds the mismatch |
| 4.12 | It sends `fail` |
| 5.07 | That report returns |

**Cause.** Processes waited for a CPU. No single timeout or retry accounts for the delay, and the self-tests took 0.55 s of it. That this was also the cause on 0.5.0 is
inferred: it had one report and not two. The limit of 5 s was the check's own. P4c starts when a report returns, and the ban is in the same log entry.

**What can be sealed meanwhile.** Until the first report is committed, a worker's earlier verified samples can be: 14 in the second run. Later samples wait for the audit. From that report on,
none can. Outside cell 0 that did not hold for [a prepared batch](bug-suspicion-after-prepare.md), which is fixed. There a commit can still
reach the root between the cell's log entry and the return of the report, but not afterwards.

**Tests.** `test_suspicion_holds_every_unconsumed_sample_of_the_worker` and `test_suspicion_refuses_the_commit_of_a_prepared_batch` in
tests/unit/exchange/test_faulty_verifiers.py, and `test_no_commit_has_a_workers_sample_after_the_report_of_its_suspicion` in tests/integration/learner/test_late_commits.py.
