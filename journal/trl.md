# TRL as the learner

**Problem.** Teams train with an existing library. A prototype on `GRPOTrainer`'s `rollout_func` ran, but without vLLM TRL ignores that function's log-probabilities:
-10.8 and -8 gave the same gradient norm, 2.3402. It also needs batches of one size, and groups rows by index.

| Question | Options | Choice |
|---|---|---|
| Importance weights | Pass the sampled log-probabilities as TRL's old ones, so that PPO clips on rounding ([int8-learning.md](int8-learning.md)); a forward pass of their own; multiply the advantages inside the loss's pass | The last. It costs no pass, and every `loss_type` is proportional to the advantage. It depends on the order of two statements in TRL, so the minor release is pinned, and tests compare the gradient with one computed without TRL |
| Advantages | Pass them as rewards of one large group, which subtracts the step's mean; overwrite TRL's | Overwrite, so that split groups and the prior keep their baselines |
| Step size | Require `min_batch_samples == max_batch_samples`; pad | Pad with masked rows, and rescale the losses that divide by rows. Ranks exchange their rows first, because the ledger's shares are unequal and DDP needs equal pass counts |
| A temperature that changes in a run | Refuse the sample; warn | Warn. The sample is already consumed, so every restart would get it again and stop. At the start, another temperature is refused |
| The base model of a LoRA checkpoint | `confirm_weights` on the merged export; a hash of the initial parameters | The hash. A merge is a float matrix product, which need not give the same bits on another CPU |
| Checkpoint functions | An object that saves and publishes; functions without the client | Functions, so that a checkpoint can be finished at any time and in any thread |

TRL counts a completion as truncated unless it ends with an EOS token, so with a stop string `mask_truncated_completions` would have masked every sample. The trainer uses the finish reason.

## Library releases

An `int8` run with a tiny model was created under `transformers` 5.22.2, and resumed under 5.27.1, 5.27.0 and 5.22.2, with a worker and a verifier that did not change. Nobody was banned.
SmolLM2's fingerprint is the same under all three. The extra still requires 5.27, which the `huggingface` policy is tested with.

That policy's fingerprint must cover the minor release, because workers compute with it. A worker finds the run's release by hashing each candidate, which needs no field in the run and so works for runs of 0.6.0.

## Learning

`examples/train_trl.py` on a local cluster with two `int8` workers, on shared cores: SmolLM2-135M-Instruct, LoRA of rank 16, `beta` 0.01, 32 samples a step, one run per rate.
Accuracy is greedy, on 300 held-out problems, with a standard error of 3 points.

| Learning rate | Version 0 | 10 | 20 | 30 | 40 | Mean reward of steps 1-10, 11-20, 21-30 |
|---|---|---|---|---|---|---|
| **2e-4** | 33% | 37% | 33% | 48% | 42% | 0.24, 0.22, 0.39 |
| 5e-5, stopped at version 14 | 33% | 35% | | | | 0.16 |

At 2e-4 the gain is not monotonic, and the entropy falls from 0.5 to 0.1 nats within 30 steps, so a long run may need a lower rate. The run at 5e-5 is too short to show that.
