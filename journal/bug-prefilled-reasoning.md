# Unfinished reasoning was rewarded if the prompt had text after `<think>`

**Found by** an independent model tester of the scorers, on a running cluster.

**How it showed.** With a template that ends in `<think> Okay,`, all 19 samples that ended inside their reasoning got 1.

**Cause.** Only a delimiter at the prompt's very end opened reasoning.

**Fix.** So does an unclosed one that begins a line or the assistant's turn. With a chat template, only the text after the last message counts.
A first attempt searched the decoded tokens, which lack the words that a tokenizer does not know.

**Cost.** The template is rendered once more for each score.

**Test.** `tests/unit/policies/test_huggingface_texts.py::test_reasoning_stays_open_after_prefilled_text`
