# A resumed `train_torchrun.py` wrote corrupt checkpoints

**Found by** an independent model tester of the learner's client.

**How it showed.** Three launches on two ranks, to versions 2, 4 and 6. The second exited with 0, but its checkpoint had negative
`exp_avg_sq` elements under a valid digest, and the good checkpoint was deleted. The third launch computed NaN weights.

**Cause.** `safetensors.torch.load` returns its keys in an order that differs between processes. The optimizer's state was filled
in that order, and the collective `full_tensor()` was called in it. One rank's `exp_avg` shard was gathered with another's `exp_avg_sq`.

**Fix.** `export_state` sorts the tensors by name before any is gathered. It costs nothing. A checkpoint that 0.5.0 corrupted keeps
valid weights (the `value` tensors), but its optimizer state cannot be repaired.

**Test.** `test_resumed_ranks_reach_the_state_of_an_uninterrupted_run` in tests/integration/learner/test_example_resumes.py resumes
two ranks three times, with opposite key orders, and compares every tensor bit for bit with an uninterrupted run.
