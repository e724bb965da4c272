# Verifiers that could not reach cell 0 erased honest workers' trust

**Found by** an independent model tester of the verifiers.

**How it showed.** Cell 1's verifiers were cut off from cell 0 while training went on. Near `disk_limit_mb`, at least 4 of 8 trusted workers were audited like newcomers after 20 versions.
Without a disk limit, 1 of 8 was after 640 s.

**Cause.** The verifiers still polled, so the cell recorded no [outage](bug-forger-outlasts-audit-weights.md). Audits that lost their weights, or outlasted their retention, forfeited all credit.

**Fix.** Each poll says whether a read of weights has outlasted two publications, with no success since. If every verifier says so, a publication treats the pending audits as in an outage.
The tester's two cases then cost no worker its trust.

**Rejected.** Counting unresponsive verifiers as an outage would let a forger cause one with slow checks.

**Cost.** One field in `TakeChecks`. Assigned audits keep their payloads and weights, and hold their workers' samples, for as long as the partition lasts.

**Open.** Another independent model tester showed the loss near `disk_limit_mb` on a slow link: with 0.4 to 0.6 s of latency and steps of 1.5 s, 1 to 7 of 8 workers lost their trust.
No single read outlasts two publications. No fix has been tried. The lag of the prefetch would show it, but by reading, a forger's slow audit also delays the prefetch of a verifier with one copy of the weights.
tests/unit/verifier/test_download_stalls.py is expected to fail, and the script shows it with `--disk-limit --slow-link`.

**Tests.** `test_stalled_downloads_of_all_verifiers_are_an_outage` in tests/unit/exchange/test_audit_retention.py, `test_verifier_reports_a_stalled_download_until_a_read_succeeds` in
tests/integration/verifier/test_confirmation.py, and tests/reproductions/verifiers/cut_off_verifiers_erase_trust.py.
