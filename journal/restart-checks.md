# Checking that a restart equals no restart

**Problem.** A restart was checked only when it recomputed a published version, and only if it had to be exact. So a trainer with a checkpoint of every version, or on a GPU, could publish a reset model ([214](bug-214-trl-restart-resets-weights.md), [218](bug-218-checkpoint-not-tied-to-version.md)).

## How to tell rounding from another model

Hashes cannot, since a merge of adapters or a GPU's sums differ between machines. A bound on each element cannot either: at a rate of 1e-6, many lost steps change a bfloat16 weight by at most one unit.
The mean absolute difference works, because dithered rounding keeps its mean. A squared difference would grow only with the root of a small error.

Error of a replay, over the published change since the checkpoint. SmolLM2-135M-Instruct, Adam at 1e-6, eight sequences of 32 tokens with random advantages, one run each:

| The replay | After 1 step | 5 | 20 |
|---|---|---|---|
| bfloat16 autocast and other micro-batches, from version 0 | 0.020 | 0.031 | 0.035 |
| The same, from version 5 | 0.014 | 0.040 | 0.039 |
| Without Adam's moments, from version 5 | 2.4 | 1.4 | 0.73 |

A skipped or repeated step gives 1. So the limit is 0.5, and the first differing version is checked, where a wrong state shows best. The latest is checked too, since the ledger may have deleted the others.
Other dropout masks gave 0.13 with a tiny LoRA model. No GPU was measured. That limit alone [refused honest replays](bug-361-honest-replay-refused.md), so it is now higher for some.

One step there changed the weights by 2.3e-6 of their magnitude. `confirm_weights` allows 2.4e-7, four roundings of float32.

## A restart that replays nothing

The client sees only the next version. Its length alone cannot decide, since a raised learning rate also gives a long step. Its direction can. Distances are sums over elements, so three of them give
the share of the last 16 steps' change that the new step retraces. For symmetric steps, an independent one retraces under half at any length, and a return to any earlier version at least half.
An optimizer that oscillates also retraces half, so the step must be long too.

distilgpt2, Adam at 1e-6, four sequences of 16 random tokens with random advantages, dithered bfloat16 exports, one run. Each cell has the retraced share, and the length over that of the window's longest step:

| The restarted trainer | At version 4 | 8 | 16 | 48 |
|---|---|---|---|---|
| Honest | 0.03, 0.4 | 0.02, 0.3 | 0.02, 0.3 | 0.01, 0.9 |
| Without Adam's moments | 0.22, 1.0 | 0.15, 1.0 | 0.11, 1.0 | 0.17, 4.1 |
| With 100 times the rate | 0.19, 42 | 0.21, 31 | 0.24, 27 | 0.15, 89 |
| With the initial model | 0.78, 2.2 | **0.85, 3.1** | **0.89, 4.2** | **0.72, 29** |
| With the checkpoint of 16 steps earlier | | | | **0.94, 11** |
| Of 8 steps earlier | | | | 0.43, 5.7 |

The limits are 0.6 and 2.5, which refuse the bold cells. Without momentum, a step of 1,000 times the length retraced 0.48 on average in 1,000 draws of that model's gradients, and at most 0.54, so the first limit, 0.45, [refused sound trainers](bug-468-long-step-refused.md).
A return to a much older version also tends to a half if the steps have no common direction, so the share is measured from the oldest snapshot too.

## A deferred checkpoint of live state

The client cannot see whether a function reads a copy.

| Option | Why not |
|---|---|
| Wait for the function at the end of `stream_batches` | It misses own batching and updates inside the loop, and stalls every trainer that has a copy, unless that makes a new call |
| Wait unless the trainer has used `wait_for_checkpoint` or `is_checkpoint_pending` | A trainer that wrongly believes it has a copy uses the latter |
| Require `confirm_weights` | Every existing loop would need a new call |

**Chosen:** nothing waits, but such a checkpoint commits only after the next version. Every restart from it recomputes that version, so the mistake gives a refusal, never a step that is trained twice.
A held checkpoint keeps its [marker](bug-313-copied-marker-deletes-checkpoints.md), so a kill meanwhile leaks no file.
The trainer with that mistake then has no usable checkpoint; its published weights remain.

**Still unchecked** in a loop that omits `confirm_weights`: a small error in the restore of the latest version's checkpoint, and a function of live state whose commit the trainer forces after its update, with `wait_for_checkpoint`, a normal end of the block, or a version without a checkpoint while `is_checkpoint_due()`.

## A reused URI

The file is overwritten before the client sees it. Refusing that checkpoint would leave the run with none, so it is committed, and the trainer gets the error afterwards.
