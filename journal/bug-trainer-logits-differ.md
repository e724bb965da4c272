# A trainer's logits differed from the workers'

**Found by** an independent model tester, as a lead about Gemma. A developer then compared the example trainer with generation on tiny random models, in process.

| Architecture | Largest error in nats | Cause | Fix |
|---|---|---|---|
| Gemma 1 to 4, XGLM | 0.0003 to 0.003 | The example loaded bfloat16 and then converted to float32, so constants that no version contains stayed rounded, such as Gemma's embedding scale | It loads in float32. The errors are below 0.00001 |
| Mamba, Falcon-Mamba | 1.8 to 3.2 | They broadcast a step's one token over the whole attention mask, so workers sampled from another model. Audits do the same, and agreed | The run is refused |
| Moshi or Gemma 1 with a `sliding_window` below the context length | 3 | The cache applies the window, and the mask does not | The run is refused |

Soft-capping was no cause. The check of an untested architecture now includes a pass without a cache. It shortens the window, which its short sequences would never reach.
Of the architectures in `transformers` that passed the earlier check with one tiny configuration, 108 still do; only Mamba, Falcon-Mamba and Moshi do not.

**Rejected.** Correcting the generation would change tokens, and verifiers would ban the workers of an earlier release.

**Cost.** Those architectures cannot start a run. A stored run is not checked again. No pretrained model was run.

**Tests.** `test_the_example_trainer_computes_the_logits_of_a_worker` and `test_a_run_is_refused_if_a_trainer_would_compute_other_logits` in tests/unit/policies/.
