# After a tool call, a stop string with a control token stayed

**Found by** an independent model tester of the fixes.

**How it showed.** With `stop = ["<|im_start|>user"]` and an earlier `</think>`, `#### 7` was scored as `#### 7user`.

**Cause.** That path cut a text that had already lost its control tokens.

**Fix.** The policy cuts the text on that path too.

**Tests.** tests/unit/policies/test_final_text.py.
