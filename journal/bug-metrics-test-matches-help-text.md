# The test of the dashboard's metrics did not wait for the first poll

**Found by** a CI run, in which `rollex_cluster_version` was missing.

**Cause.** The test waited for the substring `rollex_cluster_has_quorum 1`. The metric's help text begins with "1 while", so the `# HELP` line always matched.

**Fix.** `wait_for_metric` compares whole lines. With the dashboard's first poll delayed by 2 s, the test fails without that change and passes with it.

**Test.** `tests/integration/dashboard/test_dashboard.py::test_the_admin_port_has_the_metrics_of_the_whole_cluster`.
