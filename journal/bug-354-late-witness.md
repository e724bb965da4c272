# A rollback was still silent if the only informed witness came late

**Found by** an independent model tester of the fix of bug 206.

**How it showed.** After a power loss with two old disks, a standby verifier on one of those machines reported first, and the gateway over 10 s later. The ledger resumed without 1,570 of 2,779 samples, and nothing said so.

**Cause.** The standby's file had been rolled back with its machine, and its report still ended the wait after 10 s. The leader then recognized the gateway's point only if it had a later term and another term at that index.

**Fix.** A node logs whether a witness outside the ledger's machines has ever reported, and then waits for such a one. A leader also compares the entry's time, and lacks a later point once it has committed an entry after the report.

**Cost.** A standby on a ledger machine no longer suffices to resume after a reboot.

**Tests.** `test_witness_on_a_ledger_machine_ends_the_wait_only_if_there_is_no_other` and `test_leader_recognizes_a_point_that_arrives_after_a_rollback`.
