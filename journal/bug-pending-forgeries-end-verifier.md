# A healthy verifier exited on forged pending controls

**Found by** an independent model tester of verifiers. It was a regression from [running controls before every ban](bug-bans-despite-controls.md).

**How it showed.** With `payload_limit_mb = 0`, six forgers and six honest workers, a restarted verifier exited once or twice in 10 of 10 runs.

**Cause.** Its controls were the pending samples of the four newest workers near the failed sample, and all four were forgers.

**Fix.** They come from up to 32 workers within 2,048 IDs of that sample, first from those whose passed samples it found. The same case had no exit, with one verifier or two.
Another tester still saw exits when a peer had just passed all honest samples. A verifier now repeats the search each second for 20 s before it exits.

**Cost.** In that state, a verifier reads up to 4,096 more records, and a faulty one runs up to 32 controls and exits 20 s later.

**Left.** If it finds only forgeries in that time, the verifier cannot tell that from a fault of its own, and exits. Without pending controls, a faulty one bans every honest worker, which is worse.

**Tests.** `test_pending_forgeries_do_not_end_a_healthy_verifier` in tests/unit/verifier/test_controls.py, whose last case is expected to fail,
and tests/reproductions/verifiers/pending_forgeries_end_healthy_verifier.py.
