# One verifier's wrong result banned honest workers

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** One wrong bit in one re-execution banned a worker. A verifier with a faulty environment plug-in banned all three
workers within 15 s, beside a healthy verifier.

**Cause.** One comparison on one machine was a ban.

**Fix.** A first mismatch is reported as `suspected`. That holds all of the worker's unconsumed samples, and the check goes to
another verifier ahead of the queue. Only the second mismatch is a `fail`, so a `fail` is still a ban in the same log entry. A pass
releases the samples and suspends the first verifier, whose further suspicions would otherwise hold every worker.

A verifier's ID changes when it restarts, so a second verifier counts as another only if both were online at once. If no other is
available, or all others fail to run the check, the first repeats it. A sole verifier does so at once, so that its ban holds however late it is.

**Left.** A lasting fault that the self-test misses still bans while no other verifier is online. With several verifiers, a mismatch
that is not confirmed before the audit expires forfeits the worker's credit, but does not ban.

**Cost.** A ban takes a second check.

**Tests.** `tests/unit/exchange/test_faulty_verifiers.py` and `tests/integration/verifier/test_confirmation.py`.
