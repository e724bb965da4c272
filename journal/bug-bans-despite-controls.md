# Faulty verifiers banned honest workers in three more cases

**Found by** an independent model tester of trust.

| How it showed | Cause | Fix |
|---|---|---|
| Two verifiers with the same new fault banned 7 of 7 workers | A confirmation of a peer's mismatch ran no controls | Every ban needs them, unless a verifier has reported that it is too lenient on that check |
| With `payload_limit_mb = 0`, a sole verifier that restarted with a fault did the same | The payloads of all passed samples were deleted | Until it has passed a comparable check, it then uses pending samples of [other workers](bug-pending-forgeries-end-verifier.md) |
| One that doubted 90% of its audits and failed the rest banned up to 3 | A doubtful control did not count as failed | It does |

Refusing the ban in the second case would stop a healthy cell: confirmations are assigned first, so its verifier might never pass another check.

**Cost.** Each confirmation reads 512 records and repeats at least one more check. In a cell that is cut off from the root, it takes 3 s longer.
A restarted verifier without controls exits if three or more workers forge and no other has a pending sample.

**Tests.** In tests/integration/verifier/test_confirmation.py: `test_new_fault_on_both_verifiers_bans_nobody`,
`test_pending_samples_replace_controls_whose_payloads_are_deleted` and `test_mismatch_bans_nobody_if_the_controls_are_doubtful`.
