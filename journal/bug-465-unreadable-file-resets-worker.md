# A damaged version or trust file reset a worker's state

**Found by** a model developer, from a lead against the rule that an error is not an absence.

**How it showed.** After a read error or a wrong checksum, the worker started from version 0, and overwrote the file. It would then take an older manifest from a lagging gateway. Without its trust file it accepted the operator's retired keys and CA again.

**Cause.** Both files were read like the caches, for which [272](bug-272-unreadable-cache.md) had made any damage count as absence.

**Fix.** The trust file has a copy, and the version is also the name of an empty file. A start repairs either from the other, so one bad sector still stops nothing. If a file exists and no copy is usable, the worker exits, changes neither, and says what deleting them gives up. A copy that cannot be written is deleted, so a full disk stops nothing either.

**Cost.** An empty file and a sync of the directory for each version. A directory of 0.7.0 has one copy until its first start.

**Tests.** `test_state_survives_the_damage_of_each_file_in_turn` and `test_state_without_a_usable_file_is_neither_reset_nor_overwritten`.
