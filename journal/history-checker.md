# Judging a run from a recorded history

## Problem

The state machine's own counters cannot show that it kept a promise: a ledger that forgets a sample
also forgets to count it. The evidence has to come from clients, survive SIGKILL of the learner and
the verifiers, and stay cheap at 2.4 million samples.

## Recording

A record is a MessagePack array behind a length prefix, appended to a shared memory map. The kernel
owns the pages, so nothing is lost in a SIGKILL, and there is no system call per record. Measured on
500,000 reveals: 1.4 µs to append and 1.6 µs to read back. A buffered file was not tried, because it
loses the last calls before a kill, which are the ones that matter.

A killed process cannot record that its call timed out. So the learner and the verifiers record each
call twice: as a timeout before sending, and with the result afterwards. Without the first record, a
batch that was sealed by a learner that died before the reply has no known seal time, and P4a cannot
be judged for it. The checker dates such a batch from the first attempt.

Recording is in a subclass of the ledger client, not around `LearnerClient`. That client uploads and
retries inside one `publish_version`, so its interval would be wider than the call that commits.

A synthetic history of 2.4 million samples takes 648 MB. Reading it took 9 s of CPU and checking it
34 s, with a peak of 4.8 GB, on a busy machine. With the garbage collector off the two took 13 s and
22 s, which was not worth changing a global setting for.

## Rulings that the promises left open

| Question | Ruling | Why |
|---|---|---|
| Does a verifier's error justify `rejected`? | No | The first version accepted any verdict but a pass. The verifier reports a missing payload as an error and the ledger rejects after three, so a lost payload would have looked legitimate. The synthetic policy never errs. |
| Which samples are read at the end? | IDs 1 to the ledger's last, plus a record of that last ID | Reading only what the ledger lists would miss a lost tail of the log. An acknowledged ID above the last is a violation. |
| Are announcements and installations one sequence for P3a? | Two | A slow worker finishes version n after hearing of n + 1. One sequence would forbid it ever to install anything. |
| When does an outage start for P5a? | When the injection has returned | Recovery time is counted from before the signal instead, so both err against the system only where that is sound. |
| Is a consumed sample outside the lineage a violation? | Unless its payload is readable | A run can end inside a step. |

## Does it catch anything?

The unit tests change one passing history in 48 ways, at least one per predicate, and require exactly
that predicate to be reported. Twelve further changes are legal and must pass.

The real-process tests were run against seven one-line bugs in a copy of the product. Each was caught:

| Planted bug | Failing test | How |
|---|---|---|
| No fsync of pack files | power loss on all nodes | the final check fails |
| No fsync of the log | power loss on all nodes | acknowledgements never resume |
| Every disk counts as current | old disk meets a node that missed the samples | the ledger answers without the third node |
| A ban excludes nothing | verified samples of a caught worker | the final check fails |
| No fencing | paused learner is replaced | the old learner is not refused as fenced |
| Lag limit off by one | old samples are refused | a stale commit is accepted |
| A pending audit holds nothing back | burst of forgeries | the final check fails |
