# Workers measured a slow link as fast

**Found by** an independent model tester of the fix of [bug 265](bug-265-slow-gateway.md).

**How it showed.** Eight of eight workers stayed for 230 s on a gateway whose link added 1.6 s to each round trip. A trace had pongs of 0.23 s.

**Cause.** Other frames let a worker send further pings, but it remembered only one, so an earlier ping's pong was matched to a later ping. A pong that came after the watchdog had stopped was dated at that stop.

**Fix.** The channel keeps a queue of its pings, and the watchdog runs until all are answered.

That was not enough: in a trace, a worker with little work had a late request for a third of the time, which barely outweighed the decay of its late time. The 5 s before a late request now count too. In the tester's script, both workers on the slow link then moved within two minutes.

A further tester found that workers still stayed on a link that added 1.2 s: slow pongs make pings rare, and only a ping made the worker look at its requests. After a slow pong, a timer now does that.

**Cost.** A worker whose own link is often that slow tries each gateway sooner, still once in 30 minutes.

**Tests.** `test_each_of_several_pings_in_flight_measures_the_whole_delay`, `test_late_requests_count_although_no_ping_is_sent_beside_them` and `test_worker_with_few_requests_leaves_unless_late_ones_are_rare`.
