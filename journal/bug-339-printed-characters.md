# With `huggingface`, a worker on another Python was banned for its prompt

**Found by** an independent model tester of the clients, who tried the leads of an earlier one.

**How it showed.** A template printed a tool call's arguments, which had an emoji of Unicode 15. Python 3.11 escaped it and 3.12 did not, so the two had different prompts.

**Cause.** `repr` follows the interpreter's Unicode tables.

**Fix.** If the template passes a character that Unicode 3.2 lacks to `repr`, its escapes are undone, which gives the prompt of `int8`. A worker of 0.7.0 may still escape it, so a sample of such a prompt can be rejected and never bans.

**What failed.** The subclass of `str` that `int8` uses has no effect: `transformers` copies messages into plain strings.

**Cost.** A forgery for such a prompt is rejected without a ban.

**Tests.** `test_a_printed_list_is_the_same_on_every_python`.
