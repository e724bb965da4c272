# A false slot count captures the expedited links

**Open.** Found by a model reader of the manual's limits.

**How it showed.** In the tracker alone, a join that reports 16 slots and downloads nothing was expedited for all of 32 versions, and one with 2 slots never. The reserved rate for joins does not depend on slots.

**Cause.** A join that has delivered nothing is ranked by its reported slots, up to 16, divided by its number of turns. So 16 slots outrank 2 for about eight turns of 16 versions.

**Not fixed.** Strict rotation would interrupt every honest join of over 16 versions, and a new key would still get a new turn. Counting the reported slots only in a join's first turn would pass the test. But the count of turns starts again with each connection, and an honest fast machine with a long join would then wait behind every slow one. A fix needs evidence of a join's progress that the joining worker cannot forge, and the tracker has only its reports. Neither rule was built or measured.

**Expected failure.** `tests/unit/weights/test_delivery_gaps.py`.
