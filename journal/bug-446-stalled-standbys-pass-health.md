# Standbys that hung while they loaded the model counted as sound

**Found by** an independent model tester of the operator's tools.

**How it showed.** Both standbys blocked in their first load, and a forger's ban waited for them. For 200 s `rollex health` passed, and `rollex status` said that one faulty host is outvoted.

**Cause.** The status counted every host that polls. A verifier polls while its policy hangs.

**Fix.** A host whose verifiers of one kind all hold checks, and have had no progress for a minute, is *stalled*. It does not count toward the tolerance, and the checks that only such hosts may take count as blocked.
In the tester's run, health fails from its sixth call of nine on, and names both hosts. The script asks for a failure from the first call, 20 s after the forger starts; that limit would also fail it for each ordinary download of a large model.
A host is also stalled after three exits with checks and no result. With standbys that exit at each load, health had passed in 3 of 5 calls, and now fails in 6 of 6.

**Cost.** Health also fails while a ban waits for a download that has taken over a minute. No rule of the ledger changes.

**Tests.** `test_standbys_that_poll_and_make_no_progress_are_reported` and `test_host_that_exits_at_each_audit_is_reported_while_it_is_online` in tests/unit/admin/test_voters.py.
