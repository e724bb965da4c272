# `python` ran the wrong part of a completion

**Found by** an independent model tester of rewards, on a running cluster. 0.5.0 has the bug too.

| A correct program scored 0 with | Cause | Fix |
|---|---|---|
| A later block that quotes its first lines, or has `# ... as above` as a body | Any later definition was a revision | `python_excerpts.py`. A block that adds a line, or ends in `return` without an ellipsis, is still a revision |
| A fence in a docstring | Every fence closed the block | In a triple-quoted string, only one with the opening fence's indentation does |
| An example after a body and a closing fence | That fence had to be the only one | Any unpaired first fence after a solution closes it |
| A helper in a later block | Only earlier blocks were searched | Later definitions are appended |

**Cost.** None measured. Syntax alone selects one program, so several candidates gain nothing.

**Tests.** `tests/unit/environments/test_python_extraction.py` and `tests/reproductions/rewards/wrong_python_rewards.py`.
