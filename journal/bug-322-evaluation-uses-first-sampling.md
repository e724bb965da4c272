# `eval run` used the run's first sampling parameters

**Found by** an independent model tester of the documented caveats.

**How it showed.** After `run change max_tokens=64`, an evaluation still used 4 and gave 0% instead of 100%.

**Cause.** The defaults came from the run's description, which never changes.

**Fix.** They are the parameters in effect, or those of the evaluation that `--output` resumes. Those of the evaluated version were rejected, since the ledger drops superseded changes. A set is still scored with the options of its creation, so that a score means the same at every version.

**Cost.** To compare versions across a change of sampling, pass the parameters.

**Tests.** The last of tests/integration/user_needs/test_evaluation.py.
