# Rounding the published weights

**Problem.** A pretrained checkpoint lies exactly on the bfloat16 grid. With rounding to nearest, an element changes only after it has moved by half a grid step, about 0.2 to 0.4% of its value.
So workers sampled from nearly the initial model while the trainer moved on.

**Measurement.** `benchmarks/export_rounding.py`: SmolLM2-135M-Instruct, eight Adam steps of four GSM8K solutions, one run each. The share is the slope of the exported model's change in
log-probability on the trainer's.

| Learning rate | Rounding | Share of the update | Values that the last step changed | Export, two busy cores |
|---|---|---|---|---|
| 1e-6 | Nearest | 0.012 | 0.13% | 0.59 s |
| 1e-6 | **Fixed dither** | **0.989** | 0.25% | 0.96 s |
| 2e-5 | Nearest | 0.219 | 2.80% | 0.62 s |
| 2e-5 | **Fixed dither** | **0.995** | 3.36% | 1.00 s |

**Cost.** Deltas change 1.2 to 1.9 times as many values, which is the information that was lost. FSDP gathers in float32, at twice the traffic, so that thresholds do not depend on the sharding.

**Options that were not built.**

| Option | Why not |
|---|---|
| New noise for each version | Every element off the grid would be redrawn, so deltas would be dense |
| Error feedback | It needs the previous export in the checkpoint, and still withholds an update until it reaches half a step |
| Publishing float32 | Twice the snapshot, and every value changes in every step |
| PyTorch's generator | Its streams differ between devices and releases, and a replay must give the same bytes |

The thresholds are a table of 262,139 integers from BLAKE3, with an offset from the tensor's name. They are added to the float32 bits before truncation, so a value on the grid is exact, and version 0 is the pretrained model.

**Frozen parameters.** Only tensors with `requires_grad` were converted, so a model with a merged LoRA adapter was written in float32. Now every floating-point parameter is.

**LoRA.** The first advice was `merge_and_unload()` on a float32 base. But `from_pretrained` loads bfloat16 by default, and a merge there rounds to nearest with no error.
On SmolLM2-135M-Instruct, after three Adam steps at 1e-5 of a rank-8 adapter on one text, that export carried 0.04 of the update. `export_weights` now merges a float32 copy itself, which carried 1.05.
A model that its caller has merged cannot be told from a pretrained one, so a model with only 16-bit parameters gets a warning.
A merge for each layer would need no copy, but would repeat `peft`'s handling of saved modules and nested adapters.
