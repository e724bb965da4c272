# A worker could pass a reopened task to a colluder

**Found by** an independent model tester of the source.

**How it showed.** One key kept 28 groups reopened, a second released tasks whose seeds it knew, and a third asked for 64 leases. It got 6 of 6 tasks.

**Cause.** A demand looked at the first `count + 16` reopened groups, and only then dropped those whose secret offer time had not come. So only a large demand saw the groups behind the decoys.

**Fix.** Groups wait in a heap by offer time, and a demand's list is cut from the offered ones alone.

**Rejected.** Filtering before the cut, without new state. After a gateway's loss, each demand would scan thousands of waiting groups.

**Still open.** The tester's script still shows the bug, by a second way. The decoys are 200 tasks, which 12 workers need a minute for. After 5 s every group is overdue, and any key may take it. Keeping newcomers out while eligible workers drain the queue would let one slow key keep a fleet off the tasks of a lost gateway, so that was not done.

**Cost.** One heap entry for each reopening. A state of format 6 gets its heap when it is opened.

**Test.** `test_groups_that_wait_for_their_offer_hide_no_offered_group`, and the expected failure `test_backlog_of_reopened_tasks_does_not_pass_one_to_a_new_key`.
