# Some values changed at `python`'s process boundary

**Found by** independent model testers of rewards. Each case gave 0 to a correct program.

| Cause | Fix |
|---|---|
| A copied set had another iteration order | A bounded search for an insertion order that restores it |
| NaN lost its identity, a dict view was a copy, and a generator was no `Generator` | Each crosses as in one process. A view is live only if its dict is already shared |
| The limit of 8 MB also applied to arguments | It applies only to the program's messages |
| Tests expect `SystemExit` or `StopIteration`, read `__cause__`, apply `is` to two results, or only `in` to one | The row is skipped unless it has a solution that passes. Forwarding `in` would let the program judge an expected value |

**Cost.** The search took 0.05 s at its limit. Rows without a solution that use `is` or only `in` are skipped even if a list would pass.

The search missed some orders, and was [replaced](bug-python-set-order.md). Tests with [very many calls](bug-python-many-calls.md) were fixed later.

**Tests.** `tests/unit/environments/test_python_boundary.py`.
