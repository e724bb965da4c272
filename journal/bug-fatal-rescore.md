# One completion whose scoring ended the verifier stopped the cell

**Found by** an independent model tester of the fixes.

**How it showed.** One completion got each verifier killed while it was scored. They exited in turn, no step ended, and a ban of its worker did not help.

**Cause.** The last part was a regression: a timed-out verifier's rescores [stayed pending](bug-034-late-verdict-without-evidence.md) until they had a result, with no bound.

**Fix.** A second timeout ends that retention, so the rescore ends with its sample, after at most one more exit.

**Left.** Without a ban, only a new version expires the sample, and a single cell publishes none. That is as in 0.5.0. Rejecting a rescore after several timeouts
would also reject the up to 4,096 others that its verifier held, and every rescore of a verifier that restarts for a fault of its own. Assigning such rescores
one at a time would separate the first case, but not the second, and was not built.

**Tests.** The two `test_rescore_at_which_every_verifier_exits_` tests in tests/unit/exchange/test_late_verdicts.py, of which the second is expected to fail, and
tests/reproductions/verifiers/fatal_rescore_outlives_ban.py.
