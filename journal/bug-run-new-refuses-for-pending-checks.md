# `run new` refused for slow audits or a down cell, and still dropped new audits

**Found by** an independent model tester of the admin commands (slow audits), and a model reading the promises. The refusal was a regression from [the wait for checks](bug-run-new-drops-pending-checks.md).

**How it showed.** With healthy verifiers whose audits took 80 s, with stopped verifiers, or with a down cell that had reported a mismatch, `run new` exited with 1 after 60 s, although it is to need only cell 0.
An audit that was drawn during the wait banned nobody.

**Cause.** The timeout was fixed, and intake went on, so the wait could only cover a fixed set of checks.

**Fix.** Each poll is a `DrainChecks` command, which stops the cell's acknowledgements for 30 s. The pending checks are then finite, and the command waits for all of them, rescores too.
It gives up on a cell only for a lack of progress, and then warns and ends the run: a suspected worker forfeits its trust, so its next sample is re-executed. `--discard-mismatches` is gone.
A lease that ends during the drain does not count against its worker.

**Rejected.** Deciding a check in the next run: every verifier would need the ended run's policy, libraries and problems, and cell 0 would keep its weights for as long as any cell is down.
Auditing all later samples of a suspected worker: a faulty verifier can suspect a whole fleet, and that is when an operator ends a run.

**Left.** The checks of a cell that is down, or whose verifiers make no progress, ban nobody.

**Cost.** No sample is acknowledged during the wait, or for 30 s after an interrupted one. A hung verifier delays the command by 10 minutes.

**Tests.** tests/unit/admin/test_pending_checks.py. The open cases are expected to fail in tests/unit/exchange/test_pending_audits.py.
