# A verifier that is cut off from the stores prevents the ban of a score forger

**Partly fixed.** An error no longer counts as progress. The ban still waits until that verifier has had no result for two minutes.

**Found by** an independent model tester of the verifier fixes.

**How it showed.** Block the links from one of two verifiers to the stores, and start a score forger. There was no ban after 176 suspicions in 150 s, and no version
in the last 41 s. With that verifier killed instead, the ban took 1 s. It is a regression from the rule that another verifier confirms a mismatch.

**Cause.** By reading: only the cut-off verifier may confirm, and `_record_progress` counted its errors as progress, so it stayed available. A suspected rescore expires
with its sample, and stops admission while it waits.

**Leads, not run.** After both verifiers time out, a faulty one may register first and count as the only one. A verifier in a restart loop is always available.
A suspicion does not hold the samples of a prepared batch.

**Test.** `test_verifier_that_reports_only_errors_is_not_awaited_for_a_confirmation` in tests/unit/exchange/test_faulty_verifiers.py. It shows the cause, and not the missing ban.
