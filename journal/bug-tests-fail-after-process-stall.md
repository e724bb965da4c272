# Six tests could fail on a busy machine

**Found by** two model reviewers of the test suite. None of these had failed in CI.

**Cause.** A stall of the test's process of 70 ms to 1 s could outlast a timeout in five unit tests. In test_up.py, a concurrent test could take the gateway's port between two starts; that was only inferred.

**Fix.** The unit tests wait for a condition, or use a frozen or virtual clock. test_up.py reserves the port.

**Tests.** Under tests/unit/, gateway/test_listener.py, metrics/test_usage.py, transport/test_rpc.py and weights/test_slow_sources.py; and test_up.py under tests/integration/.
