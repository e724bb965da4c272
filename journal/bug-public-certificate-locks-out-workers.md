# The documented switch to a public certificate locked out earlier invites

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `gateway.certificate_file` was set in a running cluster, every worker logged "certificate is not trusted", and training stopped.

**Cause.** An invite names the cluster's CA. Only `credentials prepare-root` signs a successor that names none, and the guide omitted that step.

**Fix.** The guide has the step. The programs are unchanged.

**Test.** tests/reproductions/operator/public_certificate_locks_workers_out.py with `--control`.
