# A problem download started again at every change of the gateway

**Found by** a model's reading of the fix for [the hang of that download](bug-056-problem-download-hang.md).

**Symptom.** In a unit test, a download never finished if every connection ended before the file did. It has not been shown on a running cluster.

**Cause.** Each attempt had a new buffer.

**Fix.** The follower keeps the checked chunks of a failed attempt in memory, and requests only the others. A restart of the worker still loses them.

**Test.** `tests/unit/worker/test_problem_downloads.py`.
