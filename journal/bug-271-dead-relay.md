# One dead relay took every relay out of use

**Found by** an independent model tester of weight delivery.

**How it showed.** With the first of two relays killed, the second sent nothing, and all workers fell 47 versions behind.

**Cause.** A failure was recorded by worker, not by relay. The worker used only the gateway for a minute, and then got the dead relay again, which was always free.

**Fix.** A worker avoids only the relay that it reported.

**Cost.** Each worker tries a dead relay once a minute, as before. One whose own link is slow now tries each relay before the gateway.

**Tests.** `test_worker_gets_another_relay_after_one_has_failed`.
