# A hung verifier host kept both standbys idle

**Found by** an independent model tester of verification.

**How it showed.** A host whose audits hung was paused for 8 s. Training then stopped until the host was killed.

**Cause.** A host counted as stalled only with an expired lease, and the timeout had dropped its leases. It polled with full slots, and each poll counted as progress.

**Fix.** A poll counts as progress only if it asks for a check. Standbys replace a host that has held none and asked for none for 3 s.

**Failed attempt.** Ranking such a host as stalled for retries too sent a check back to a host in a restart loop.

**Cost.** None measured.

**Tests.** `test_standby_replaces_a_hung_host_that_has_timed_out_and_asks_for_no_check` and the next in tests/unit/exchange/test_faulty_verifiers.py.
