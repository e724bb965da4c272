# Timeouts on two standbys throttled an honest worker (partly open)

**Found by** an independent model tester of the promises, on real processes. It is the rest of bug [450](bug-450-slow-standbys-reject-episodes.md).

**How it showed.** The first host restarted for 15 s, and a quarter of the tool's programs timed out on both standbys. Those episodes were rejected, and the worker was throttled.

**Cause.** Two doubts end a check, and any doubt cost the worker two lost leases.

**Fix.** A `VARIABLE` doubt costs no lease if only standbys have voted, in a cell that has another host. The rejection debt still throttles a worker whose samples are mostly rejected.
In the same case the worker is not throttled, and the run reaches version 9 instead of 6 (one run each).

**Cost.** While the first host is silent, a worker can have up to half of its episodes rejected in this way without a throttle.

**Still open.** The episodes are still rejected, 4 in that run, and their tasks are reopened. No host has reproduced them. Waiting for the first host would hold a group for as long as it is down.
Accepting its pass alone would let any one faulty host override two doubts of an invented output. A timeout on the first host too is charged, as the manual says.

**Tests.** `test_timeouts_of_standbys_alone_are_no_lost_leases`, and the one after it, which is expected to fail.
