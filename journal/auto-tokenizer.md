# Prompts from `AutoTokenizer`

**Problem.** The `huggingface` policy built its tokenizer from `tokenizer.json` and four named tokens. A trainer that uses `AutoTokenizer` could get other token IDs, and all machines
agreed, so no audit noticed. Three layouts showed it: a BOS token only in `special_tokens_map.json`, a `sep_token` in the template, and a token only in `added_tokens_decoder`.

**Wrong guess:** that only unusual layouts differ. SmolLM2's `tokenizer_class` makes transformers 5.27 rebuild the pre-tokenizer without its digit splitting. Two spaces before a digit
then give other IDs, as did 1 of 200 GSM8K rows. Adding the missing keys one by one would not have covered that.

**Choice.** `AutoTokenizer` itself, on a temporary directory with only the files that the fingerprint covers, and without the keys that name code or paths.

A comparison over more layouts found four more differences: templates in `additional_chat_templates/`, `fix_mistral_regex`, which needs `config.json`,
`sanitize_control_tokens`, which applies only if `apply_chat_template` itself tokenizes, and an indented first tag after the macro that fixes the date.

**Stored runs.** Their pending samples and ban evidence have the old prompts, so new ones would fail honest workers' audits.

| Option | Result |
|---|---|
| Switch silently where the fingerprint's one probe prompt agrees | Other prompts can still differ |
| Choose the tokenizer by the run's fingerprint | A trainer constructs the policy from its options, before it knows the run |
| **The migration sets `use_auto_tokenizer = false` in the run** | Chosen. A learner without the option is refused with both values. SmolLM2's fingerprint with it equals that of 0.6.0 |

**The trainer's environment.** The policy set `USE_HUB_KERNELS=NO` in whichever process created a model, which broke `model.train()` in a trainer that uses kernels. Only the processes that
workers and verifiers start for plug-ins get it now.
