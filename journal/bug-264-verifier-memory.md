# A verifier's memory had no bound, and its cache kept obsolete versions

**Found by** independent model testers of the system's limits, of the engines and of the delivery of weights.

| How it showed | Cause | Fix |
|---|---|---|
| 1.9 GB for a backlog of long samples | Checks were limited by count | The ledger assigns a verifier 128 MB of each kind, at the cell's mean payload size |
| 5.3 GB for one `huggingface` audit of 4,000 tokens | It kept every step's logits | It compares 256 steps at a time |
| Versions 0 to 4 and 30 were cached at version 30 | A delta overwrote its base, the newest copy, whenever the cache was full | It first evicts an older copy, unless the base is stale |
| Six copies of the weights under `max_memory_mb = 300` | The cache ignored the setting | With the setting, it keeps the one copy that the engine counts |

**Rejected.** Summing the sizes of the held checks would be exact, but visits each sample twice in the applier. A quarter of `max_memory_mb` for the cache would refuse models that fit today.

**Cost.** A new version takes a copy of the weights instead of a patch. With `max_memory_mb`, an audit of another version first applies deltas.

**Architectures that cannot be padded.** Only one pass over the whole sample, and single tokens, are known to give the worker's logits, so passes over parts were rejected. The layers still run once. A hook keeps the output layer's input, and substitutes 256 steps of it at a time in a pass over one token, so a model's own scale or cap of the logits still applies. That costs one such pass for each further part. The audit of 4,000 tokens of a small OLMo 2 with Qwen's vocabulary now takes 753 MB instead of 2,873.

**Tests.** `test_verifier_holds_a_bounded_size_of_payloads`, `test_long_sample_is_compared_in_parts`, `test_audit_without_padding_takes_one_pass_for_each_part`, `test_full_cache_keeps_the_newest_versions` and `test_memory_limit_leaves_one_copy_of_the_weights`.
