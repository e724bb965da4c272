# A startup call that was edited and changed back had no effect

**Found by** a model developer, from a lead that an edited startup value is dropped in silence.

**How it showed.** A launch sets `max_tokens=9`, the next `max_tokens=5, temperature=0.5`, and the third has the first call again. The run stayed at 5, and so did problem weights after an edit that named a further problem.
While the run was still at the first call's step, nothing was logged.

**Cause.** An edit retired only the keys that set exactly the same settings or problems.

**Fix.** The root records, for each setting and problem, the last launch in which a startup call set it. A key that this launch did not repeat is no longer a repeat.
Retiring every overlapping key at once would undo a curriculum whenever a launch makes a new call before its old ones.

**Cost.** One table entry for each setting and problem that a startup call has set. Edits before the upgrade have no entry.

**Tests.** `test_edit_that_sets_further_values_can_be_reverted` and `test_launch_that_ends_after_a_new_call_of_other_values_retires_no_key`.
