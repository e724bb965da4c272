# An outage of the Hub ended a worker with exit code 2

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** The Hub answered 503 while a worker joined. The worker exited with 2, which its service does not restart.

**Cause.** Every failure to load a policy became a `PluginError`, which counts as invalid configuration.

**Fix.** A failed download is transient unless the Hub refuses the repository, its name is invalid, offline mode is on or the cache is not writable.
It reaches the parent as `PolicyUnavailableError`, which the session retries like a lost connection. Each attempt reads the run again, so a worker that
never reaches the Hub still follows `run new`. A verifier exits with 1. So does a worker whose engine is killed during the self-test.

**Cost.** Each attempt starts the engines, which import the policy's libraries.

**Test.** `tests/integration/worker/test_hub_outage.py`.
