# After `rollex run new`, a replaced launch's restart fenced the next run's trainer

**Found by** an independent model tester of the fix of [277](bug-277-restart-fences-successor.md).

**How it showed.** A hung trainer of the ended run was killed and restarted. The new run's trainer exited with 3, and the restart trained on.

**Cause.** The root's state for the next run was built without `launch_ids`.

**Fix.** It keeps them. The last launch may still begin the next run, unless another has followed it.

**Cost.** None.

**Tests.** `test_restart_of_an_ended_runs_launch_does_not_fence_the_next_runs` in tests/integration/learner/test_launches.py.
