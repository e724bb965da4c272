# A repaired host's old vote and another host's later fault banned honest workers

**Found by** an independent model tester of earlier testers' leads.

**How it showed.** One host voted for bans and was repaired. A third returned with the same fault 15 s later: 8 of 8 honest workers were banned, and the sound host was excluded.

**Cause.** A pending vote counted for ever, so two hosts that were never faulty together made a quorum.

**Fix.** Two votes agree only if they are at most 5 s apart, or if one host has given the result both before and after the other. The old vote expires, and its host may vote again.
It still contests the claim: deleting it would have made a lenient host's pass the first vote. The second vote on an undisputed score that has waited only in a queue is exempt,
since a backlog would otherwise give every unscored sample a third vote.

**Rejected.** Discarding a host's votes at its restart misses a repair without one.

**Cost.** Where a check takes over 5 s, a ban needs a third vote. The worker's samples are held from the first, as before. Two fields are appended to a vote.

**Tests.** `test_old_vote_does_not_agree_with_the_next_faulty_host` and the two after it in tests/unit/exchange/test_faulty_verifiers.py.
The report's fault now fails the [self-test](known-results.md), so on real processes it was repeated with one that spares the self-test's samples: 8 bans on 0.7.0, and none now.
