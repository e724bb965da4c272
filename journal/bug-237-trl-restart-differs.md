# A TRL restart reset the KL reference, or could not replay

**Found by** an independent model tester of the trainer's connectors.

| Cause | Fix |
|---|---|
| No checkpoint had the reference of `sync_ref_model` | It is saved. One of 0.7.0 lacks it, which is logged |
| DistributedDataParallel regroups gradients after a launch's first step, which changes the sum of three ranks | `ddp_find_unused_parameters` defaults to `True`, which keeps the groups |
| Building Qwen3.5's `Network` drew from the trainer's generator | It forks the generator |
| Only the first launch evaluates version 0 | The generators are restored afterwards |
| Version 0's checkpoint lacked the random adapters of a `PeftModel` | It has them |

**Cost.** With `sync_ref_model`, a checkpoint has a second model.

**Tests.** tests/unit/integrations/test_trl_restarts.py. For the ranks, test_trl.py checks only the setting; the tester's script with three ranks passed.
