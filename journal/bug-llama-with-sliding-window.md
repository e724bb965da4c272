# An honest worker is banned on a Llama model with `sliding_window`

**Found by** an independent model tester of the worker and the policies.

**How it showed.** With a tiny random Llama model and `"sliding_window": 16`, a worker was banned for `generation_mismatch` by version 2, in 2 of 2 runs.

**Cause.** Llama's mask ignores the key, but its default cache obeys it. The worker replaces the sliding layers with full ones, and
`HuggingFaceReplay._create_cache`, which passed `can_pad=False`, did not. So a sample failed if it changed version beyond the window.

**Fix.** The replay uses the same kind of cache as the worker.

**Test.** The `llama` case in tests/unit/policies/test_huggingface_architectures.py.
