# Samples skipped the audits that a screen's flag or a sibling's ban should bring

**Found by** an independent model tester of verification.

**How it showed.** While a flagged forgery waited for its audit, 4 to 15 later ones of its worker were trained on. With `probation_count = 0`, a ban had none of its account's waiting samples re-executed.

**Cause.** A seal made only the flagged sample unverified. A ban queued only workers that were then on probation.

**Fix.** A withheld or contested sample also holds the samples that its worker acknowledged later, in the same seal too. A worker's samples are now kept in that order.
A ban queues every worker of its account, unless the run draws no audits.

**Rejected.** Holding all of the worker's samples, as after a vote for a ban: a large worker has an honest flag in every seal, and would never be trained on.

**Cost.** An honest flag delays more samples by one audit. In `rollex bench forgery --experiment forgers --seed-count 1 --steps 40`, one run each of 0.7.0 and of the source with the rule for withheld samples,
the expired share rose from 0.6% to 1.9%, and the forgeries trained on fell from 80 to 30. Only a run with a screen or a group comparison pays that.

**Tests.** The last three of tests/unit/exchange/test_pending_audits.py.
