# A slow read of its payload ended the audit of an expired sample

**Found by** an independent model tester of trust.

**How it showed.** A cell's verifiers returned from an outage with 0.6 s of latency to their stores. Each audit that had outlived its sample reported `no payload`,
and 8 of 8 honest workers lost their credit. A mismatch whose sample had ended could not be confirmed on such a link either.

**Cause.** With a store down, a read of a deleted blob never ends. So after 1 s, a verifier gave up the payloads of samples that had ended, although their checks kept them.

**Fix.** It reads those payloads again, apart from the others, and gives up only the ones that the ledger has deleted (`ListDeletedBlobs`).

**Tests.** `test_audit_of_an_expired_sample_outlasts_a_slow_read_of_its_payload` in tests/integration/verifier/test_confirmation.py, and
tests/reproductions/verifiers/slow_payload_read_ends_audits.py.
