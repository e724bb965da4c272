# With a busy ledger, one paused follower made gateways disconnect every worker

**Found by** an independent model tester of the system's limits.

**How it showed.** Once commands took over 1.4 s and a follower was paused, all 2,000 workers were sent to "another gateway" again and again, and were charged for the lost leases.

**Cause.** A gateway allowed 0.3 s for a status call that waits 1 s for every node. So a silent follower hid a leader that had answered at once. The test's ledger answered without that wait.

**Fix.** The gateway waits for the call's own timeout. It also counts as cut off only while it has had no answer at all for 1.4 s, before and after the probes, as for the stores.

Returning at the first leader's reply would keep the 0.3 s, but a gateway or leader with a busy event loop misses that too.

**Cost.** A gateway whose packets to the ledger are dropped sends its workers away about 1 s later.

**Test.** `test_only_an_isolated_gateway_sends_its_workers_away`, whose ledger now has a silent follower.
