# A faked score brought no ban if the prompt opened the reasoning

**Found by** an independent model tester who compared the documents with the promises of 0.5.0.

**How it showed.** The chat template opens `<think>`, and a cheat's samples stop inside it and claim 1. 96 were trained on, at their true reward. 0.5.0 bans at the first.

**Cause.** [Decoding with the prompt](bug-texts-decoded-without-prompt.md) excused every claim on a sample whose text differs from the one that a worker of 0.5.0 scores.

**Fix.** A deterministic environment scores both texts, and the claim is excused only if their scores differ.

**Cost.** Such samples are scored twice. A claim on one whose two scores differ still convicts nobody.

**Test.** `tests/unit/policies/test_huggingface_texts.py::test_a_claim_convicts_if_both_decodings_give_one_score`, and tests/reproductions/rewards/overclaim_in_open_reasoning.py.
