# A kept stop string made a correct answer wrong

**Found by** an independent model tester of the clients, in process.

**How it showed.** `#### 7</answer>` scored 0 against 7, and so did a correct function body that ended with the stop string `\ndef`.

**Cause.** A completion keeps the token that completes its stop string, and both environments read it as part of the answer.

**Fix.** `math` ignores a closing tag after the answer, and `python` a lone keyword on the last line. Cutting the stop string from the text
would have broken environments that search for `</answer>`, and a box that the stop string `}` closes. Another stop string on the
answer's line still counts as part of it.

**Cost.** None.

**Tests.** `test_answers_are_compared_by_value` and `test_code_is_found_in_a_completion` in `tests/unit/environments/`.
