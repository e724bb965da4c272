# Bug 55: overlong prompts idled honest workers

**Found by** an independent model tester of rewards and problem files.

**How it showed.** With one prompt in ten too long, two workers supplied 11 steps in 60 s, and reported that they were backing off.

**Cause.** A worker delays after three failed results in a row. Reopened tasks go first, so it got the same prompts after each delay.

**Fix.** A request that the policy's `check_request` refuses fails on every machine, so it does not count toward that delay. The ledger still
throttles an account whose failures far exceed its deliveries.

**Cost.** Each prompt is encoded once more. Workers of 0.5.0, and policies without `check_request`, still back off.

**Test.** `tests/integration/worker/test_refused_prompts.py`, with the shipped worker.
