# A verifier that is cut off from the stores prevents the ban of a score forger

**Open.** It has no test yet.

**Found by** an independent model tester of the verifier fixes.

**How it showed.** Block the links from one of two verifiers to the stores, and start a score forger. There was no ban after 176 suspicions in 150 s, and no version
in the last 41 s. With that verifier killed instead, the ban took 1 s. It is a regression from the rule that another verifier confirms a mismatch.

**Cause.** By reading: only the cut-off verifier may confirm, and `_record_progress` counts its errors as progress, so it stays available. A suspected rescore expires
with its sample, and stops admission while it waits.

**Leads, not run.** After both verifiers time out, a faulty one may register first and count as the only one. A verifier in a restart loop is always available.
A suspicion does not hold the samples of a prepared batch.
