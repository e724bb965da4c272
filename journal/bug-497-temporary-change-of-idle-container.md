# A temporary change of an idle shared container is missed (open)

**Found by** a model reader of the manual, which stated it as a limit.

**How it showed.** Tests pass a list of 100,000 items and make 50 calls. They then change an item, call a method that reads it, and restore the item. The method returns the old value, so tests that fail in one process pass.

**Cause.** A dormant container is compared only when it crosses again, at message counts that are powers of two, and at the end. A failure is repeated without dormancy, but a pass is not.

**Not fixed.** No fix was built. Repeating passes too would compare every container at every call, so the correct programs of `test_an_idle_container_does_not_slow_later_calls` would use up their time.

**Test.** `test_a_temporary_change_of_an_idle_container_is_seen`, expected to fail.
