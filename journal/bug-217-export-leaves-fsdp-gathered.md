# After an `int8` export, an FSDP2 trainer never trained its embedding and head

**Found by** an independent model tester of the engine.

**How it showed.** An optimizer that was created after the first export left three tensors at their initial values.

**Cause.** The fidelity check called the trainer's model without a backward pass, which leaves FSDP2's root gathered.

**Fix.** The check builds its own model on the meta device, and each layer reads its tensors only while it runs. The trainer's module is never called, which also fixes [270](bug-270-export-deadlocks-ddp.md). train_torchrun.py lost its workaround.

**Rejected.** A whole copy takes 4 bytes per parameter on every rank. `reshard()` afterwards leaves other wrappers' side effects.

**Cost.** Four short forward passes run on the CPU instead of the trainer's device, once per process. Adapters are merged once more.

**Tests.** `test_export_leaves_a_sharded_model_sharded` in tests/unit/policies/int8/test_export.py.
