# After a restore, a forger knew which samples were not audited

**Found by** an independent model tester of the core, after a model tester of histories had suspected it.

**How it showed.** Machines noted the sample IDs whose forgeries brought no ban. After a restore, 37 of 37 forgeries with those IDs were trained on.

**Cause.** A restore gives sample IDs out again, and kept the secret that keys every draw.

**Fix.** The restored run's secret is a keyed hash of its new run ID, so all cells derive the same one. Seeds and problems change with it.

**Test.** `test_restored_run_does_not_repeat_the_draws_of_the_lost_one` in tests/unit/exchange/test_restart_points.py.
