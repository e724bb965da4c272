# A replaced trainer's restart fenced its replacement

**Found by** an independent model tester of the documents' caveats.

**How it showed.** A hung trainer was replaced and then killed. Its supervisor restarted it, and the new one exited with 3 and stayed down.

**Cause.** The ledger could not tell a restart from a new launch.

**Fix.** A supervisor gives all automatic restarts of a launch one ID, and `OpenSession` refuses an ID that another launch has followed. systemd has no such value, so the unit keeps a file in a runtime directory that lasts across restarts. That unit passed `systemd-analyze verify`, but has not run under systemd.

**Cost.** One field in `OpenSession` and in the root's state. A reboot, or a supervisor that sets neither variable, still counts as a new launch.

**Tests.** The first of tests/integration/learner/test_launches.py; `test_only_automatic_restarts_share_a_launch_id` in tests/integration/cluster/test_supervisor.py.
