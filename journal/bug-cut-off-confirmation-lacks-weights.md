# A confirmation waits for weights in a cell that is cut off (open)

**Found by** an independent model tester of the verifiers.

**How it showed.** A cell was cut off from the root at a token forger's first mismatch. There was no ban within 15 s in 4 of 9 trials.

**Cause,** inferred from one trace. A verifier downloads a version from the root only when an audit needs it, so the second one never ran the audit.

**Not fixed.** Neither option was tried. A timeout of the download would let a slow read end a check. Downloading each version at once would only narrow the gap.

**Test.** `test_ban_does_not_wait_for_weights_that_only_the_root_has` in tests/integration/verifier/test_confirmation.py, expected to fail.
