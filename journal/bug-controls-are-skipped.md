# A faulty verifier banned honest workers without its controls

**Found by** an independent model tester of the verifiers' fixes.

**How it showed.** A verifier's scorer began to return 0, and it banned 4 to 7 honest workers in each of three cases.

| Case | Cause | Fix |
|---|---|---|
| Its peer only reported errors | It confirmed its own mismatch, but only a sole verifier ran controls | The ledger marks the checks that have no other verifier's mismatch, and those get controls too |
| Its links had 0.8 s of latency | The whole search had 3 s, and a timeout counts as no controls | Each read has 3 s |
| Most samples claimed no score | Those were dropped after the candidates had been cut to four | It reads further candidates, also from earlier IDs; one range of 512 was not enough for the script |

A first version of the first fix made the healthy verifier exit beside one that scores too high: the forgeries that the latter had passed were the controls.
A verifier that has found itself too lenient now says so in its error, and its peer then confirms without controls.

The reads first used `asyncio.wait_for`, which on Python 3.11 loses a cancellation that coincides with its result. A stopped verifier then waited for ever,
once in the test suite. The two other loops that used it now use `asyncio.timeout` too.

[A later fix](bug-slow-read-allows-ban.md) removed the timeout of each read.

**Cost.** Where few samples claim a score, a sole verifier's ban reads up to 4,096 payloads.

**Tests.** tests/unit/verifier/test_controls.py, `test_verifier_beside_a_peer_that_only_errs_runs_its_controls`, and in tests/reproductions/verifiers/:
erroring_peer_skips_controls.py, slow_link_skips_controls.py and unclaimed_scores_displace_controls.py.
