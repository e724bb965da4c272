# A leader that only its clients could not reach kept leading

**Found by** an independent model tester of the ledger.

**How it showed.** A firewall dropped the servers' packets to the leader, but not its peers'. Nothing was acknowledged for as long as the test ran.

**Cause.** No reason for a transfer involved the clients.

**Fix.** Each node reports the roles whose requests have reached it in the last 2 s. If gateways, verifiers or the learner reach a follower and not the leader for 5 s, the leader transfers.
That backs off like a slow leader's transfer, since two roles may each reach only one node.

**Cost.** About 7 s of outage remain. One gateway of several that is cut off moves its workers, as before.

**Tests.** `test_leader_that_a_role_cannot_reach_is_replaced`.
