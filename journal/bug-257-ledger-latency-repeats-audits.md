# A ledger latency over 3 s made each audit run up to three times

**Found by** an independent model tester of the system's limits.

**How it showed.** Under overload, audits of 10 s ran 2.5 to 2.6 times each, and status showed 1 of 7 running verifiers online.

**Cause.** A verifier renews its leases in its polls, and has one poll in flight. Leases and silence were timed by the ledger's clock, which runs while a reply is late.

**Fix.** Each poll reports how long the recent ones took, and the ledger extends both timeouts of that verifier by twice that, up to 60 s. A host could already keep a check by renewing it, so a false figure gains it nothing.

In the same overload, one run each, an audit ran 2.41 times before and 1.18 times after this fix and the bound on ledger time.

**Rejected.** Renewals on a timer: the first lease would still expire before the verifier has learned of it.

**Cost.** A verifier that dies just after a slow reply keeps its checks longer. A sudden rise of the latency can still expire leases once. One field each in `TakeChecks` and the snapshot.

**Tests.** `test_slow_replies_of_the_ledger_do_not_give_a_check_to_another_verifier` in tests/unit/exchange/test_check_leases.py.
