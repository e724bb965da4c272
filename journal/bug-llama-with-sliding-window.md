# An honest worker is banned on a Llama model with `sliding_window`

**Open.** It has no test yet.

**Found by** an independent model tester of the worker and the policies.

**How it showed.** With a tiny random Llama model and `"sliding_window": 16`, a worker was banned for `generation_mismatch` by version 2, in 2 of 2 runs.

**Cause.** Llama's mask ignores the key, but its default cache obeys it. The worker replaces the sliding layers with full ones, and
`HuggingFaceReplay._create_cache`, which passes `can_pad=False`, does not. So a sample fails if it changes version beyond the window.
