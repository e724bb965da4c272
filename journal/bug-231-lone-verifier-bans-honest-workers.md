# A default deployment's one verifier could ban every honest worker

**Found by** model readers of the journal, and shown on real processes by an independent model tester of verification.

**How it showed.** A host whose audits always mismatched, or whose scorer was wrong except on the stored cases, banned 8 of 8 honest workers.

**Cause.** Standbys counted as voters only from their first start, and the self-test ran neither an audit nor a real rescore.

**Fix.** Standbys count from the start, which is safe since [blocked checks stop no training](bug-267-offline-host-stops-training.md).
Before a vote against a worker, a host [repeats checks with known results](known-results.md), and exits if one fails.

An independent model tester showed that a fleet from 0.7.0 keeps its old `voter.json` files. The upgrade now has a step that rewrites them, and in the fleet's directory `rollex health` fails while such a standby does not count.

**Cost.** Bans and unscored samples wait until a standby runs. A lone host, as in `rollex up`, is still trusted for a fault that those checks miss.
No rule of the ledger can fix that: such a host with an honest worker, and a sound host with a forger, send the same commands, and P4c requires the second to ban at once.

**Tests.** tests/integration/verifier/test_known_results.py and tests/unit/cluster/test_voters.py.
