# `accelerate launch` could turn on fp16 or FSDP in the TRL trainer

**Found by** an independent model tester of the connectors. Skipped steps were not shown, since a CPU has no loss scaling.

**Cause.** `check_config` read `GRPOConfig`, in which the launcher's options do not show.

**Fix.** The trainer also checks the `Accelerator` as soon as it exists. On CPUs, `--use_fsdp` has no effect, and is accepted.

**Cost.** None.

**Tests.** `test_option_of_accelerate_launch_is_refused` in tests/unit/integrations/test_trl.py. Nothing ran on a GPU.
