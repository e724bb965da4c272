# A faulty verifier overruled a healthy one's mismatch

**Found by** an independent model tester of histories. It was a regression from the rule that another verifier confirms a mismatch.

**How it showed.** Beside a verifier that passed or doubted every audit, a forger was not banned in 40 s. After a false pass, the forgery was trained
on and the healthy verifier was suspended.

**Cause.** One pass or doubt decided a disagreement, and no self-test showed that a verifier can detect a forgery.

**Fix.** A verifier that would contradict a mismatch first audits a copy with a wrong first token and log-probability. If the copy gets the same
outcome, it reports an error, so the healthy verifier confirms its own mismatch. Rejecting every disputed sample would have let one verifier reject honest ones.
A doubt that came before the mismatch still prevented the ban, which failed 1% of the runs of the test below. Unless the verifier is alone, every doubt now gets that test.

An independent model tester of trust found the same for scores: a verifier that scored everything 1 refuted every overclaim, and 177 forgeries were sealed in 40 s.
Before it passes a suspected rescore, a verifier now scores up to four recent samples that have lower rewards, on which their workers and a verifier agreed.
If it scores all of them higher, it reports an error.

**Left.** Such a verifier still passes the forgeries that it is the first to check, as in 0.5.0. A scorer that is too lenient only for the disputed answer still refutes it:
its reports equal those of a correct verifier beside one that is too strict.

**Cost.** One more audit for each disagreement or doubt. For scores, one read of 512 records and one more score, at most once a second while they agree.

**Tests.** `test_verifier_that_detects_no_forgery_refutes_no_mismatch` and `test_verifier_whose_scores_are_too_high_refutes_no_overclaim` in tests/integration/verifier/test_confirmation.py.
