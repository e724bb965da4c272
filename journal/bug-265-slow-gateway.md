# Gateways overload after a failover, and workers stay on a slow one

**Open.** Found by a model reader of the journal.

**How it showed.** A surviving gateway had an acknowledgement p99 of 6 to 9 s.

**Cause.** Handshakes and grants compete for its event loop. A worker leaves a gateway only if it is silent or has no ledger.

**Fix to try.** Pause grants while the loop lags, and leave a gateway that stays slow while another is not.

**Expected failures.** `test_worker_leaves_a_gateway_that_answers_every_request_late`.
