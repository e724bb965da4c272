# A late suspicion of an archived sample crashed every replica

**Found by** an independent model tester of the clients, and at the same time by reading the code. It was a regression from keeping a suspected rescore after its sample's end.

**How it showed.** Two verifiers had the rescore of an overclaimed score, and one was busy for 45 s. By the time it reported a second `suspected`, the sample had
expired and its page was archived. All three replicas exited with `KeyError`, and again at every restart.

**Cause.** `_suspect_worker` read the sample from the table, although the suspicion had a copy.

**Fix.** It uses the copy. A log that has such an entry now replays.

**Tests.** `test_second_suspicion_of_a_rescore_is_recorded_after_its_page_is_archived` in tests/unit/exchange/test_late_verdicts.py, and
tests/reproductions/verifiers/late_suspicion_crashes_replicas.py.
