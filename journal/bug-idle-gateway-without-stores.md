# An idle gateway of cell 0 without stores kept its workers

**Found by** an independent model tester of leases.

**Symptom.** A gateway that alone was cut off from the stores passed `/health`, and its only worker waited for weights.

**Cause.** In cell 0, only a stalled write showed the partition, and a worker without weights causes no write.

**Fix.** Gateways of cell 0 poll the small blob that those of other cells already read. A gateway whose last read was slow does not count as served:
with overloaded stores, some gateway has always just had its late answer, and the others would have sent their workers away.

**Cost.** Five small reads a second by each gateway process of cell 0.

**Test.** `tests/integration/gateway/test_isolation.py`, and `tests/reproductions/leases/idle_gateway_without_stores_keeps_workers.py`.
