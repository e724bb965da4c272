# After one stall of audits, status named the next one late

**Found by** an independent model tester of the verifiers. It was a regression of [allowing for slow audits](bug-status-flaps-with-slow-audits.md).

**How it showed.** After one audit of 75 s and 90 s of normal work, status named a hung verifier after 133 s instead of 60 s.

**Cause.** The allowance decreased only while the verifier held audits.

**Fix.** Idle time counts too. The same case took 62 s.

**Tests.** `test_idle_time_ends_the_allowance_for_an_earlier_stall` in tests/unit/admin/test_stalls.py, and tests/reproductions/verifiers/old_stall_hides_next_stall.py.
