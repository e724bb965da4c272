# A log from before the fixes of 206 and 385 counted as damaged

**Found by** an independent model tester of those fixes.

**How it showed.** A cluster that an earlier commit of this release had written started with three lost logs. Logs of 0.7.1 and before were not affected.

**Cause.** Two fields were inserted into the middle of the log's record, which is an array, so that it would still end with a byte other than 0.

**Fix.** They are appended, and a constant last field follows them.

**Cost.** One byte a record.

**Test.** `test_record_without_the_later_fields_decodes` in tests/unit/consensus/test_upgrade_barrier.py.
