# A retired verifier voted again

**Found by** independent model testers of the operator's tools, and of other testers' leads.

**How it showed.** A retired standby on a ledger host came back as the full voter `localhost`. A host that was retired before its first poll voted too. Ten steps were trained on the votes of either.

**Cause.** Without `voter.json`, a directory with the cluster's secret passed for one of `rollex up`. The ledger refused to retire a name that it did not know, and the command ignored that.

**Fix.** Only the operator's own directory, or one that sets `[verifier.voter]`, has a default voter. The ledger retires a host that has a directory in `fleet/` even if it has never polled; a mistyped name is still refused.

**Cost.** None.

**Tests.** `test_ledger_host_without_the_role_cannot_vote` in tests/unit/cluster/test_voters.py, and the first of tests/unit/admin/test_operator_refusals.py.
