# A forgery was trained on after both other hosts had doubted it

**Found by** an independent model tester who traced the `lenient_host` reports of a recorded history.

**How it showed.** One host passed every audit. 51 of 211 forgeries that both other hosts then found doubtful were sealed afterwards, as re-executed.

**Cause.** Two doubts withdrew the pass of a rescore, and not that of an audit. A test asserted this, as part of the rule that a repeat costs an honest worker nothing. Doubts outvote no host, so it never ended.

**Fix.** Two doubts withdraw either pass, and the unsealed sample is dropped. The tester's script then sealed 0 of 206.

Two further testers found the rest. With two hosts, the only other host's doubt was ignored (99 of 200 sealed); it now drops the sample. And a sample that was refuted in a prepared batch was sealed after that batch's abort (13 in 7 trainer crashes); the abort now rejects it.

**Still open.** Doubts outvote no host and take no trust, since sound hosts of a floating-point policy can differ. So doubtful forgeries that get no repeat, or are sealed before it, have no bound: 6 of 207 in that script. `test_doubtful_forgeries_that_are_sealed_before_their_repeats_come_to_an_end` is expected to fail.

**Caused by this fix, and open.** With two hosts, a standby that doubts every audit now drops every audited sample, and `rollex health` names no host. An independent model tester had 51 of 1,279 samples trained on at `min_audit_rate = 1`, against 1,136 of 1,200 before, and 1,271 of 1,364 at a rate of 5%.
The rule stays, since the other choice trains on forgeries. `test_standby_that_doubts_every_audit_does_not_stop_training` is expected to fail.

**Cost.** A sample whose score is corrected in a prepared batch is rejected at an abort. An honest sample of a floating-point policy is dropped if two hosts doubt what a third has passed. Its worker keeps its trust.

**Tests.** `test_two_hosts_that_doubt_an_audit_drop_its_unsealed_sample`. The earlier case now has one doubt and one pass, which still cost nothing.
