# More than four clones reconnected without end, and none warned

**Found by** an independent model tester of problems and rewards.

**Symptom.** Six workers with one identity made about 100 connections in 120 s. No message named the identity.

**Cause.** A fifth session evicted the least recent one, however recent that was. Its worker reconnected and evicted the next. No connection lasted until
its first credit report, which carries the warning.

**Fix.** Only a session that has been silent for 12 s is evicted. Otherwise the new one is refused with `rate_limited` and a text that names the identity,
which workers of 0.5.0 log and retry too. The four sessions that stay get their credit reports.

**Cost.** A worker that crashes while three clones run, or four times within 12 s, waits up to 12 s for its session.

**Test.** `tests/unit/exchange/test_pauses_and_clones.py` and `tests/integration/worker/test_owner_warnings.py`.
