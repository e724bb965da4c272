# An overloaded ledger was reported as having no quorum

**Found by** an independent model tester of the system's limits.

**How it showed.** With a latency over 3 s, `status` and `health` denied the quorum, every gateway failed its health check, and `backup create` timed out.

**Cause.** Each took a timeout for an outage, although the request only waited behind the applier's backlog.

**Fix.** ledger/client/overload.py compares two statuses of the leader, which bypass that backlog. While it makes progress with a backlog of over 0.25 s, the timeouts of the operator's commands and of the dashboard start anew, for up to 120 s.
Status and health name the overload, and a role's `/health` passes. Progress alone is no evidence, since an idle ledger applies ticks.

**What failed.** Extending only the client's timeout: a conditional command carries its deadline, so the leader refused the next copy, and the client abandoned the queued one. Each copy now has the current deadline.

**Cost.** One status request every 0.5 s while such a call waits. The overload itself remains.

**Tests.** tests/unit/admin/test_overload.py.
