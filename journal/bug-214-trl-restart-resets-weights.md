# A TRL restart put trained layers back to the pretrained ones

**Found by** an independent model tester of the trainer's connectors.

**How it showed.** With full fine-tuning of Qwen3.5, Gemma 3, a mixture of experts or GPT-NeoX, the version after any restart had lost all earlier steps, and the good checkpoint was then deleted. A restart with another `lora_alpha` rescaled all that was learned.

**Cause.** `save_pretrained` writes the names and layout of the original files. `Trainer._load_from_checkpoint` loads them with no conversion and `strict=False`. Nothing compared the restored model with its version.

**Fix.** The trainer loads a checkpoint through `from_pretrained`, which converts it, and refuses a missing or extra tensor. With adapters it saves every tensor that training can change under its own name, since `peft` omits a trained parameter of the base model. Then it exports the model and calls `confirm_weights`, as both other examples now do ([restart checks](restart-checks.md)).

**Tried.** Saving full models under their own names would need a second loader for 0.7.0's checkpoints. In a sweep of 156 tiny causal architectures, 52 had other names in their files, and `from_pretrained` restored 155 exactly. The exception, `youtu`, got another tied embedding; `confirm_weights` refuses such a restart. A hash of the adapter's configuration would not cover old checkpoints, and the export does.

**Checked.** 0.7.0 wrote checkpoints of 14 architectures and 12 combinations with adapters, and this code resumed and confirmed all of them. Of `peft`'s methods, every one that exports also resumed exactly.

**Cost.** Each launch makes one more export, and a restart briefly holds a second copy of the model on the CPU. A checkpoint with adapters has them twice.

**Tests.** tests/unit/integrations/test_trl_restarts.py; tests/integration/learner/test_example_resumes.py.
