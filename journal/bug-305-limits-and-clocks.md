# A slow fsync, a clock jump or a new time zone defeated the volunteer's limits

**Found by** an independent model tester of the volunteer's program, and one of histories.

**How it showed.** An fsync of 3 s let 66 MB pass a cap of 10. Four seconds in another month reset the monthly count. `--hours` kept the time zone of the start.

**Cause.** The loop that applies the limits also synced the count. Any change of month started from 0. `localtime` reads the zone once.

**Fix.** A task of its own saves the count, and a pause is reported only after a save: the first version of the fix logged it earlier, which an existing test caught. The files keep the counts of three other months, and an earlier month never lowers the count. Each check reads the zone.

**Cost.** The two count files gain an optional field, which earlier releases ignore.

**Tests.** `tests/unit/worker/test_volunteer_limits.py`.
