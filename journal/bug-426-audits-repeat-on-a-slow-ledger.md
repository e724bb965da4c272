# A verifier took its own self-test for a hang, and audits ran up to twice

**Found by** a rerun of the reproduction of [bug 257](bug-257-ledger-latency-repeats-audits.md), after the second fix of [bug 252](bug-252-intake-starves-seals.md).

**How it showed.** With the appliers on 6% of a core and audits of 10 s, an audit ran 1.63 to 1.97 times in five runs, against the limit of 1.5. None ended undecided, and no sample was rejected.

**Cause.** Not the ledger's latency, and not a wait for weights or payloads: a trace of each audit showed both arriving at once.
Before its first audit a verifier tests its policy with five calls in series, which took 40 s here. The hang limit of 15 s is meant for one call, but was timed from the start of the whole test.
So after 15 s every host stopped renewing its running audits and those queued behind them, and took the others' expired ones, which expired in turn.

**Fix.** The hang limit applies to each call of the policy: `PolicyTest` restarts the lease's timer before each of its calls. A call that hangs loses its lease as before, so standbys still replace a hung host.

In one traced run each, expired audit leases fell from 2,539 to 93, and runs per audit from 1.91 to 1.21. Most of the excess that remains is deliberate repeats.
The remaining expiries that were inspected followed a gap between two polls' replies, the cost that bug 257 records.

**Cost.** A host whose self-test is slow keeps its first audits during that test, for up to 15 s a call. One that hangs in a later call of the test is detected 15 s after that call started, not after the first.

**Tests.** tests/integration/verifier/test_self_test_leases.py.
