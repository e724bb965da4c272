# Ledger time ran while the leader answered nobody

**Found by** an independent model tester of histories.

**How it showed.** With all three appliers paused for 36 s, about 50 leases of connected workers timed out.

**Cause.** Only the last committed entry bounded the time. A gateway's renewal waits for the answer to its previous command, which needs the applier.

**Fix.** The time also stays within 5 s of the last applied entry. The commit's bound of 1 s would slow the clock during an ordinary backlog.

**Cost.** While the leader's applier lags by over 5 s, ledger time runs slower than real time.

**Tests.** `test_ledger_time_stops_while_the_leader_applies_nothing`.
