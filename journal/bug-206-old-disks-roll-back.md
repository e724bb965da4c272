# Two old disks, or `--trust-disk` with one, rolled the run back under the same ID

**Found by** independent model testers of the ledger and of histories. It was a documented limit.

**How it showed.** After a reboot, three healthy nodes served version 3 after 9, without 961 of 1,550 acknowledged samples. A gateway noticed, but only exited and was restarted.

**Cause.** Nothing outside the ledger's machines recorded how far the log had come.

**Fix and cost.** [Servers are witnesses](witnesses.md). The ledger waits, and names `--from-survivor`.

**Tests.** tests/unit/consensus/test_witnesses.py, and the last two of tests/integration/replica/test_returning_disks.py.

**Still open.** A rollback that no witness remembers, or reports in time. `test_rollback_that_no_witness_remembers_does_not_resume` is expected to fail. Only a witness that writes before each acknowledgement would close it, which makes it a further ledger node.
