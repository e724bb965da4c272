# After `run new --from-version N`, TRL trained N steps at a rate of 0

**Found by** an independent model tester of the trainer's connectors.

**How it showed.** From version 4 with `max_steps=6`, five of six versions were unchanged. A changed `learning_rate` was ignored.

**Cause.** The scheduler kept its position but was built for `max_steps` alone, and the loaded optimizer brought its old rates.

**Fix.** The offset is the saved position minus the run's step, so old checkpoints have it too. The schedule is built for the offset plus `max_steps`, and advanced from the launch's own arguments. That also ends the step at rate 0 after `max_steps` is raised. A scheduler that the user passes cannot be extended, so it starts again in a new run.

**Rejected.** Restarting every schedule: undoing ten steps near the end of a cosine would jump to the peak rate.

**Cost.** A replay after a change of these arguments differs, and is refused.

**Tests.** `test_schedule_covers_the_steps_of_a_new_or_extended_run` and the next one in tests/unit/integrations/test_trl_restarts.py.
