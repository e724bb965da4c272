# `int8`'s export deadlocked a DistributedDataParallel trainer

**Found by** an independent model tester of the engine.

**How it showed.** Two ranks stayed in `open_session`, with no message.

**Cause.** Rank 0's fidelity check called the wrapper, whose forward pass broadcasts buffers to a rank that was waiting for the run.

**Fix and cost.** Those of [217](bug-217-export-leaves-fsdp-gathered.md).

**Tests.** `test_export_does_not_call_a_module_that_may_wait_for_other_ranks` in tests/unit/policies/int8/test_export.py.
