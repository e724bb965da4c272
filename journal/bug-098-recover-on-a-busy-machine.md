# `ledger recover` failed on a busy machine

**Found by** an independent model tester who read the project's records.

**How it showed.** At a load average of 90, the command said that fewer than two nodes had answered, although two were running.

**Cause.** It asked each node once, with the 1 s timeout of a status request.

**Fix.** It asks up to 15 times, until two nodes have answered. A longer timeout alone would not do, because the client drops a connection after 2 s of silence.
At first the attempts had no delay, so all were spent at once on a node that did not listen yet. They now begin at least 1 s apart.

**Cost.** The command waits 2 s instead of 1 s for a powered-off third node, 30 s if two are powered off, and 14 s if two are stopped.

**Test.** tests/integration/replica/test_busy_nodes.py.
