# A gateway that could not reach cell 0 kept its workers idle

**Found by** an independent model tester of cells.

**How it showed.** One of cell 1's two gateways was cut off from cell 0, which stores the weights. It stayed healthy, and its worker waited for weights.

**Cause.** The isolation monitor watched only the gateway's own cell.

**Fix.** A gateway outside cell 0 keeps reading one small blob from cell 0's stores. If those reads stall while another gateway's succeed, it refuses its
workers and fails `/health`, until a read succeeds.

**Rejected.** Watching the workers' downloads: they are cached, and they end when the workers leave, so the gateway would never notice its recovery.

**Cost.** Five small reads a second by each gateway process outside cell 0.

**Test.** `test_gateway_that_alone_cannot_read_weights_sends_its_workers_away` in tests/integration/gateway/test_isolation.py.
