# The history check excused lost trust after an owed audit

**Found by** an independent model tester who read an earlier change of the check.

**How it showed.** The check's count of owed audits grew with each run, up to 117 after three, and that many samples were exempt. A raised audit rate
that never ended was not reported. Another tester saw `--plant-violations` miss a forfeit.

**Cause.** Paid audits were never subtracted, and the raised rate was excused in all later runs. The forfeit could be planted on workers that are not checked.

**Fix.** The checker derives from acknowledgements when a debt is paid, and repeats the draw that ends the raised rate. A sample that was sealed without
an audit bounds both. Only unpaid audits carry over. A worker whose reputation the ends of runs may have used up is not checked.
Violations are planted only on checked workers with enough samples.

**Failed attempt.** With the usual threshold of 16 audits in 60 samples, an endless raised rate was missed in both histories that were tried.

**Limit.** Outside cell 0 that threshold stays, since an outage of the cell can raise the rate at a time that the history does not show.

**Tests.** `plant_endless_raised_rate` and `plant_lost_trust_after_owed_audit` in tests/history_check/mutations.py.
