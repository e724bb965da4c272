# A verifier whose first rescore broke its scorer never exited

**Found by** an independent model tester of the verifiers' fixes.

**How it showed.** A restarted verifier took [the fatal completion](bug-fatal-rescore.md) first, and then reported only errors.

**Cause.** The self-test repeats payloads that the process has scored, and it had none.

**Fix.** Without such a payload, the verifier exits after 10 s of errors. An error that takes over 1 s starts that time again: it may be the rescore
timeout, which a restart would reset before it had adapted to a slow scorer. Exiting at the first error would let any payload that raises end a new verifier.

**Cost.** A verifier whose scorer never works restarts every 10 s.

**Test.** `test_scorer_that_only_fails_ends_the_verifier_unless_it_times_out` in tests/unit/verifier/test_self_test.py.
