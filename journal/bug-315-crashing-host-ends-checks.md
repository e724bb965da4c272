# One crashing verifier host of three got honest samples rejected

**Found by** an independent model tester of earlier testers' leads.

**How it showed.** One host was killed during each audit while both standbys downloaded weights. All three pending samples were rejected.

**Cause.** Five exits ended a check, whichever hosts they were of.

**Fix.** From a check's fifth exit on, a host that has exited with it twice abstains. The check ends as after any other abstentions: of two hosts, or of all.
With one exit instead of two, an ordinary restart of a standby would have completed the rejection.

**Cost.** A payload that really ends verifiers ends up to seven of them instead of five.

**Tests.** `test_host_that_keeps_crashing_abstains_and_the_others_decide` and the next in tests/unit/exchange/test_faulty_verifiers.py.
