# The latest fixes at full size

**Question.** Do the fixes since `6b168136` lower what three ledger machines carry, or break a promise at full size? Three kinds of them add work or delay under load:

- A node now copies only a snapshot that two nodes have produced, so both followers fork at once, and a leader forks while a follower is down.
- Verifiers repeat more passes.
- Intake and the pace at the disk limit have changed.

A 32-core machine cannot answer: the fleet and the gateways of 40,000 workers alone saturate it.
The comparison is with [the last run of 40,000 workers in two cells](shared-machines.md), which had a step rate of 0.963 and an acknowledgement p99 of 314 ms.
