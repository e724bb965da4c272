# Completions were decoded without their prompt

**Found by** an independent model tester of the clients, on a running cluster.

**How it showed.** With a SentencePiece tokenizer, every correct HumanEval body scored 0. With a chat template that ends in `<think>`, a draft in
reasoning that never ended scored 1.

**Cause.** The tokenizer drops the first space of a text, which was indentation. The search for reasoning saw only the completion.

**Fix.** `decode_continuation` restores that space after a prompt that ends with a line break, and starts inside the reasoning if the
rendered prompt ends with a delimiter.

**Cost.** Where the prompt changes the text, the score is not reproducible, because a worker of 0.5.0 claims another. So an overclaim on such
a sample is a ban [only if both texts have one score](bug-overclaim-in-open-reasoning.md). Each score encodes the prompt once more.

**Test.** `tests/unit/policies/test_huggingface_texts.py`, on constructed tokenizers.
