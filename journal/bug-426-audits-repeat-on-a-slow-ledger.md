# On a slow ledger, audits still run up to twice (open)

**Found by** a rerun of the reproduction of [bug 257](bug-257-ledger-latency-repeats-audits.md), after the second fix of [bug 252](bug-252-intake-starves-seals.md).

**How it showed.** With the appliers on 6% of a core, an audit ran 1.63 to 1.97 times in five runs, against the limit of 1.5. None ended undecided, and no sample was rejected.
Before that fix it ran 1.30 times, but the cell then acknowledged a tenth as much and published no version during the overload.

**What is known.** Deliberate repeats are about 0.25 of it. The rest are leases that expire by the hundred from 30 s on, although the verifiers' polls take under 1 s.
It also shows without the transfers to a faster node (1.74), and with a longer memory of the polls' latency (2.11).

**Suspected, and not checked.** The first version is published at about that time. A check that waits for its weights or its payload renews no lease (verifier/leases.py), and on a slow ledger every host waits alike.

**Tests.** None shows it yet.
