# Calls that took over 2 s in every cell stopped training

**Found by** an independent model tester of the core.

**How it showed.** With two cells, and a learner's link of 40 kB/s or fsyncs of 1.5 s, no step ended in 150 s. One cell trained on, but not at 15 kB/s.

**Cause.** A claim or a prepare had a fixed timeout of 2 s, after which its result was released and the same call was made again. The ledger's client also sent a call again while its
reply was arriving, and each copy got the whole reply.

**Fix.** A cell's timeout doubles from its second late answer on, unless samples of any cell were sealed in between. So a slow cell is still left out while another supplies samples.
The timeout halves again after 15 times its length. No call is sent again while a part of a reply has arrived on its connection.

| Steps in 150 s, one run each | Before | After |
|---|---|---|
| Two cells, 40 kB/s | 0 | 7 |
| Two cells, fsyncs of 1.5 s | 0 | 3 |
| One cell, 15 kB/s | 0 | 3 |

**Rejected.** Comparing the cells' latencies. A cell without samples answers fast on any link.

**Cost.** While its timeout is raised, the failure of a cell is noticed that much later. Each halving can waste two calls.

**Tests.** tests/unit/learner/test_slow_cell_calls.py, `test_client_does_not_resend_while_a_reply_arrives`, and tests/reproductions/cells/slow_calls_suspend_every_cell.py.

**The commit's timeout stays at 2 s.** Its withdrawal follows it on the same connection, so a commit that is only slow stands. With 0.7 s each way between all replicas and the learner,
five commits with samples timed out, and all five stood. At 1.3 s each way to the learner, no step ended and no commit was withdrawn; that round trip exceeds the ledger client's silence timeout.
