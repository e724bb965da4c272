# On a busy verifier, an endless program was a scorer error

**Found by** an independent model tester of the scorers, on a running cluster whose policy returned scripted completions.

**How it showed.** With a ninth of a core, the verifier logged "timed out after 60 s", and training got no sample in 200 s. 0.5.0 scored 0.

**Cause.** Waits for a processor extended the sandbox's timeout without a bound, but the runner kills a scorer after 60 s.

**Fix.** The sandbox ends a program after 50 s, waits included, and scores it 0 as `timeout`.

**Cost.** A correct program that a starved machine cannot finish in 50 s scores 0.

**Test.** `tests/unit/environments/test_python_boundary.py::test_waits_for_a_processor_extend_the_timeout_up_to_a_limit`
