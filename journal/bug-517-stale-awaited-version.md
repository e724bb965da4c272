# A worker that fell behind returned its whole batch

**Found by** an independent model tester of the fix of [bug 530](bug-530-lease-idles-until-switch.md). The code before that fix has it too.

**How it showed.** With tool episodes and steps of 2.5 s, a worker that was `max_lag` behind returned 20 leases and delivered 53. With `max_lag` 24 it returned none.

**Cause.** Tokens were reserved on the next version, which became stale before its delta was applied. A stale version was never loaded, although those tokens are valid context.

**Fix.** The awaited version is loaded down to `min_context_version`. Every such version has had its hash checked.
The tester's script then returned no lease, in one run. Its workers are slow, so 29 leases aged out instead.

**Test.** `test_awaited_version_is_announced_while_it_is_valid_context`.
