# Bug 99: loosened tests and gaps in the checker

An independent model tester found these in the commit history. Checks had been relaxed after failures, or were missing.

| Gap | Fix | Test |
|---|---|---|
| P5a ignored partitions | A fault records the links that it cuts | `tests/unit/checker/test_predicates.py` |
| That fix resolved `peers` again after the cut, so a new leader changed the recorded links | They are resolved once | `tests/unit/checker/test_recorded_partitions.py` |
| A later ban justified `excluded` | A recorded cause of the ban must not follow the read | `tests/unit/checker/test_predicates.py` |
| The simulated all-reduce had a timeout, which hid a hung rank | The timeout is removed | `python -m tests.simulation --cells` |

Still open:

- If a history shows a ban but none of its causes, the checker accepts `excluded` at any time.
- `exhaustion` keeps batches of 4,200 and 512 releases per connection. One run with the earlier 2,800 and 4,096, on three
  shared cores, was void: its scheduling delay was 1,221 ms. It needs about ten cores.
- `tests/history_check` accepts any exit code of a verifier with injected errors, although only 1 is documented.
