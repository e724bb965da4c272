# A faulty verifier overruled a healthy one's mismatch

**Found by** an independent model tester of histories. It was a regression from the rule that another verifier confirms a mismatch.

**How it showed.** Beside a verifier that passed or doubted every audit, a forger was not banned in 40 s. After a false pass, the forgery was trained
on and the healthy verifier was suspended.

**Cause.** One pass or doubt decided a disagreement, and no self-test showed that a verifier can detect a forgery.

**Fix.** A verifier that would contradict a mismatch first audits a copy with a wrong first token and log-probability. If the copy gets the same
outcome, it reports an error, so the healthy verifier confirms its own mismatch. Rejecting every disputed sample would have let one verifier reject honest ones.

**Left.** Such a verifier still passes the forgeries that it is the first to audit, as in 0.5.0.

**Cost.** One more audit for each disagreement.

**Test.** `test_verifier_that_detects_no_forgery_refutes_no_mismatch` in tests/integration/verifier/test_confirmation.py.
