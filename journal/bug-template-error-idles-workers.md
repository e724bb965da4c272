# A prompt that the chat template refuses made workers back off

**Found by** an independent model tester of the scorers, on a running cluster.

**How it showed.** With a system message in one row of five, and a template that raises for it, a run reached version 1 in 100 s.

**Cause.** Only a `ValueError` counted as the prompt's fault, and the template raises Jinja's `TemplateError`.

**Fix.** `check_request` raises `ValueError` for it.

**Cost.** None.

**Test.** `tests/unit/policies/test_huggingface_texts.py::test_a_template_s_error_is_a_refusal_of_the_prompt`
