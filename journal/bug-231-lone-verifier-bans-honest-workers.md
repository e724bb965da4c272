# A default deployment's one verifier could ban every honest worker

**Found by** model readers of the journal, and shown on real processes by an independent model tester of verification.

**How it showed.** A host whose audits always mismatched, or whose scorer was wrong except on the stored cases, banned 8 of 8 honest workers.

**Cause.** Standbys counted as voters only from their first start, and the self-test ran neither an audit nor a real rescore.

**Fix.** Standbys count from the start, which is safe since [blocked checks stop no training](bug-267-offline-host-stops-training.md).
Before a vote against a worker, a host [repeats checks with known results](known-results.md), and exits if one fails.

An independent model tester showed that a fleet from 0.7.0 keeps its old `voter.json` files. The upgrade now has a step that rewrites them, and in the fleet's directory `rollex health` fails while such a standby does not count.

**A lone host,** as in `rollex up`, was still trusted for a fault that those checks miss. On real processes, one whose audits failed on samples of over 16 tokens banned 8 of 8 honest workers.
It now generates the accused sample itself before it bans. The decoder is a second code path, with the same problem, seeds and length. If it reproduces the payload, the sample passes.
If it agrees as far as it can follow, and the audit then fails the host's own sample, the verdict is an error. The same run now bans 0 of 8.

The host does not exit, since a sample on which a policy's two paths differ would end it at each restart. It generates 16 tokens, then 64, and so on, and stops at the first round that differs.

**Cost.** Bans and unscored samples wait until a standby runs. A lone host's ban takes 16 more generated tokens for a forgery from the start, and up to 2.4 whole samples for one that is wrong only at its end. The forger's later samples are held meanwhile.

**Still open.** A lone host whose scorer is wrong where its self-test does not look, or whose decoder shares the fault. No rule of the ledger can fix that: such a host with an honest worker, and a sound host with a forger, send the same commands, and P4c requires the second to ban at once.

**Tests.** tests/integration/verifier/test_known_results.py and tests/unit/cluster/test_voters.py. The `test_only_host_` tests of tests/integration/verifier/test_votes.py, of which the scorer's is expected to fail.
Two tests had a lone host's scripted mismatch on an honest sample stand for a forgery, and now forge a token.
