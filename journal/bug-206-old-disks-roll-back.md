# Two old disks, or `--trust-disk` with one, rolled the run back under the same ID

**Found by** independent model testers of the ledger and of histories. It was a documented limit.

**How it showed.** After a reboot, three healthy nodes served version 3 after 9, without 961 of 1,550 acknowledged samples. A gateway noticed, but only exited and was restarted.

**Cause.** Nothing outside the ledger's machines recorded how far the log had come.

**Fix and cost.** [Servers are witnesses](witnesses.md). The ledger waits, and names `--from-survivor`. Two gaps of that fix are closed too:

| Gap | Rule | Cost |
|---|---|---|
| A running witness was up to 0.2 s behind the samples that its gateway had acknowledged, which is about what a disk's volatile cache loses | Each result for a gateway or verifier carries a commit point, which the witness has before the caller has the result | 32 bytes a reply |
| After 10 s, the report of a new or long-stopped witness ended the wait, while the one that knew better was still booting | The log records the latest point that an independent witness has saved, and only a report within 5 s of that ends the wait | If the ledger reboots and every such server has lost its data directory, the operator runs `--trust-disk` |

**Tests.** tests/unit/consensus/test_witnesses.py, and the last three of tests/integration/replica/test_returning_disks.py.

**Still open.** A rollback that no witness remembers, or reports in time. `test_rollback_that_no_witness_remembers_does_not_resume` is expected to fail.

**No fix exists while two disks suffice for an acknowledgement.** Take two histories that are equal up to a time *t*.

1. At *t* every machine loses power. All disks are intact.
2. After *t*, nodes a and b write one more sample, and it is acknowledged before any other disk has a trace of it. Then every machine loses power, and the disks of a and b return to their content at *t*.

Afterwards each disk has the same bytes in both, and no memory or marker remains. So whatever the nodes do in one, they can do in the other. The first must resume, since nothing is lost, and so the second resumes without the sample.
The same holds if the only witness that remembers stays down: in the first history it may be gone for good.

Each way out changes a premise. A third write before every acknowledgement, on a node or a witness, stops the cell or slows it with that disk, and fails in the same way when three disks roll back.
A command after every power loss moves the decision to an operator who has the same bytes to go by. A worker's word cannot be used, since any volunteer could then stop the ledger.
