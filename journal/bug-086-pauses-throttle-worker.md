# Frequent pauses throttled a worker for minutes, with a false status

**Found by** an independent model tester of open leads.

**Symptom.** After 17 pauses in 170 s, a worker had no sample accepted for up to 145 s. Its status blamed unfinished leases, although it held none.

**Cause.** Returned leases count as losses. Each pause doubled the throttle's duration, up to 600 s, and halved the lease limit, down to one. Only deliveries
end the throttle, so that limit also slowed the recovery. One status text covered this and the ordinary lease limit.

**Fix.** Returned leases raise the throttle no further than four steps and an eighth of the slots. Timeouts and failures still double it. A throttled worker
that holds no lease names the real cause.

**Rejected.** Exempting a pause: the ledger cannot tell it from a withholder that delivers its successes and returns the rest.

**Cost.** A withholder that returns half of its leases is throttled less. In the state machine, over 100 steps of 15 s, it withholds 26 samples instead of 9
with one slot (of 200 that it could generate), and 55 instead of 32 with 16 slots (of 3,200). The `collusion` workload was not run again.

**Test.** `tests/unit/exchange/test_pauses_and_clones.py` and `tests/integration/worker/test_owner_warnings.py`.
