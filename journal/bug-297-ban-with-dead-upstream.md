# A ban did not end a download while one upstream was down

**Found by** an independent model tester of weight delivery.

**How it showed.** A banned worker's stream from a relay was still running after 40 s.

**Cause.** The relay dropped the live gateway's refusal when the last upstream did not answer, and continued without a check.

**Fix.** A refusal stands whenever no upstream has accepted. A tester of that fix found that a hung upstream still delayed it by 30 s, so each gets 2 s for a token while another answer is possible.

**Cost.** If one cell's gateways are all down, another cell's refusal ends the streams of its workers.

**Tests.** `test_refusal_holds_while_another_upstream_is_down`.
