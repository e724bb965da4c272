# Bug 23: honest workers were banned on a Jamba model

**Found by** an independent model tester of the learner's client and connectors.

**How it showed.** On a small random Jamba model, an unmodified worker was banned within two versions for an error of 0.124 nats.
In process, Moshi also gave mismatches, and ProphetNet raised on a second segment.

**Cause.** A worker passes one token at a time. The replay passed a whole segment, for which Jamba's Mamba layers give other logits on an
existing cache, and for which Moshi applies its sliding window differently. Nothing compared the two ways.

**Fix.** For an architecture outside the tested list, the replay passes the prompt and then one token at a time, as the worker did. A sample
of one version is first tried in one pass, which can only accept it. Generated tokens and the fingerprint are unchanged.

Only the batch size then differs between worker and verifier. So the learner generates six short sequences with version 0, in two
alternating batches whose rows end at different steps, and replays them. It refuses the run if that raises or if more than one
sequence disagrees; one is allowed for a rounding tie between experts.

The same check refuses an architecture that cannot generate at all, whose run used to wait without an error. Another tester found such a
case: BLOOM has no `max_position_embeddings`. A model without a context length now has no limit.

**Cost.** For those architectures, an audit of a sample with several segments, a prefix audit and a failed audit take as long as generating
that sample alone. While it creates the run, the learner holds one float32 copy of the model on the CPU.

**Tests.** `tests/unit/policies/test_huggingface_architectures.py`. No pretrained model of these architectures was run.
