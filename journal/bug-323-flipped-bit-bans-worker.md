# One flipped bit bans an honest volunteer (open)

**Found by** model readers of the journal, and shown on real processes by an independent model tester of verification.

**How it shows.** One flipped bit in one log-probability banned a shipped worker with a reputation of 40,000.

**Cause.** An exact audit cannot tell a hardware error from a forgery, and the [worker's guard](int8-policy.md#hardware-faults) sees no error in a single step.

**Attempt.** The worker audits each sample before it commits. This is the CPU time of `verify_tokens` as a share of that of `generate_tokens` for the same samples, in three runs on one busy core:

| Policy | Samples at once | Mean tokens | Added time |
|---|---|---|---|
| The built-in transformer | 256 | 15 | 53 to 57% |
| `int8`, seeded, with the layers of SmolLM2-135M | 16 | 121 | 34 to 37% |
| The same | 1 | 41 | 8 to 9% |

The figures in docs/reference/engine.md give 62 to 79% with prompts of 150 and 2,000 tokens. So a volunteer with a full batch would deliver a quarter to almost half less, against a fault that has not been observed on real hardware.
A sample with segments would also need a second attention cache, since its earlier versions are overwritten, and a lasting flip in the weights passes both runs. It was therefore measured and not built into the worker.

**Rejected.** A pardon for a trusted worker's first mismatch weakens P4c. Auditing a random share protects only that share, since the draw is secret.
Auditing in idle time protects nothing in a fleet that is busy, and a checksum of the integer products misses a flip in a norm, a logit or the payload. Letting the worker generate a failed sample again is a pardon, since a forger would then compute it honestly.

**Test.** `test_one_flipped_bit_on_an_honest_machine_does_not_ban_it` in tests/integration/verifier/test_votes.py is expected to fail.
