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

A verifier whose mismatch was refuted confirms none of its own until 10 minutes after its suspension, so the healthy one can restart.
After [a restart of both](bug-cut-off-verifier-prevents-ban.md), the first one back waits for the other.

Before a sole verifier reports a `fail`, it repeats the check on controls: samples that have passed, which it reads from the ledger, so that they
outlast its restart. It exits if all of them fail. With a policy that had begun to mismatch everything, six of six honest workers were banned before,
and none afterwards. A restarted verifier waits for its predecessor's timeout, because until then it is not told that it is alone.

Suspensions used to double for the life of a process. They now start again at 10 s after 10 minutes without one.

**Left.** A sole verifier's fault still bans if no sample has passed yet, or if it depends on the input and spares a control. An honest sample
on a verifier that computes it wrongly, and a forged one on a correct verifier, then give the same reports, and the second must be a ban. Volunteers cannot
decide it, since they may collude. A limit on the share of workers that one verifier bans would let a forger with enough keys disable bans. Exiting
if any one control fails would let a forgery that a faulty verifier once passed stop a healthy one. A cell that is cut off from the root finds no controls.

**Failed attempt.** Pending controls also at the start of a run stop a verifier whose fault is that old. But in the unit tests' harness, a healthy verifier then exited on
three forgers, and on 40 even with an honest sample pending. Forgers could repeat that at the start of every run, so it was not kept.

**Cost.** A ban takes a second check. On a sole verifier it also takes a read of 512 records and one control, or 3 s in a cell that is cut off.

**Tests.** `tests/unit/exchange/test_faulty_verifiers.py`, `tests/integration/verifier/test_confirmation.py` and
`tests/reproductions/verifiers/sole_faulty_verifier_bans_workers.py`.
