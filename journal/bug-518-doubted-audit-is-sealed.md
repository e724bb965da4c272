# A forgery was trained on after both other hosts had doubted it

**Found by** an independent model tester who traced the `lenient_host` reports of a recorded history.

**How it showed.** One host passed every audit. 51 of 211 forgeries that both other hosts then found doubtful were sealed afterwards, as re-executed.

**Cause.** Two doubts withdrew the pass of a rescore, and not that of an audit. A test asserted this, as part of the rule that a repeat costs an honest worker nothing. Doubts outvote no host, so it never ended.

**Fix.** Two doubts withdraw either pass, and the unsealed sample is dropped. The tester's script then sealed 0 of 206.

**Cost.** An honest sample of a floating-point policy is dropped if two hosts doubt what a third has passed. Its worker keeps its trust.

**Tests.** `test_two_hosts_that_doubt_an_audit_drop_its_unsealed_sample`. The earlier case now has one doubt and one pass, which still cost nothing.
