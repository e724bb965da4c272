# A test of reconnections failed after a pause of its process

**Found by** one run of the full suite, in which a joining worker of `test_ledger_outage_causes_no_reconnection` timed out on its first gateway. 368 repeats passed.

**Cause.** The test counts connections, and a worker rightly makes another after 2 s without an answer. An injected pause of 2.5 s gives the same failure, and so it does in two other tests that count connections.
What paused the process is not known. One candidate is a full garbage collection, which takes 0.6 s once pytest has imported all test modules.

**Fix.** These three tests run with the fixture `long_gateway_timeouts`, and the imported modules are frozen before the first test.
An independent model tester planted five faults, and found that pongs which wait 1.5 s then passed the first test. So it also asserts that a gateway answers each ping in the event loop iteration that reads it.
