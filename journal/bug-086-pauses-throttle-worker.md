# Frequent pauses throttled a worker for minutes, with a false status

**Found by** an independent model tester of open leads.

**Symptom.** After 17 pauses in 170 s, a worker had no sample accepted for up to 145 s. Its status blamed unfinished leases, although it held none.

**Cause.** Returned leases count as losses. Each pause doubled the throttle's duration, up to 600 s, and halved the lease limit, down to one. Only deliveries
end the throttle, so that limit also slowed the recovery. One status text covered this and the ordinary lease limit.

**Fix of the status.** A throttled worker that holds no lease names the real cause.

**Fix of the recovery.** Every three deliveries of a throttled worker raise its lease limit by one, and let it lose one lease without another pause. That is
the rate at which nobody is throttled, so a withholder gains nothing that it could not have had. Means of eight runs in the state machine:

| Worker with 16 slots | Before | After |
|---|---|---|
| Samples of 2 s, paused for 5 s in 10, 17 times: deliveries in the next 150 s | 63 | 838 |
| Samples of 30 s, paused for 1 min in 3, 10 times: deliveries in the next 30 min | 38 | 743 |
| The same: longest gap between them | 462 s | 39 s |
| Withholds half of its samples for 320 s: dropped, delivered | 40, 37 | 42, 38 |

**The doubling is open** for a worker that delivers under three samples between pauses for each lease that it returns. The tester's script is such a case, and still
showed a gap of 123 s in one run. The ledger cannot tell a pause from a withholder that delivers its successes and returns the rest, so it cannot exempt one.

**Failed attempt.** Returned leases raised the throttle no further than four steps and an eighth of the slots. On a running cluster that did not help: in the
150 s after 17 pauses the worker delivered 369 samples, against 272 to 442 without it, and after 30 pauses 57 against 73. Other kinds of loss probably still
raise the level. A one-slot withholder dropped 26 samples in 100 steps instead of 9, so it was undone. The gap of 145 s recurred in none of four runs without it.

**Rejected.** Keeping the leases through a short pause. A pause is promised to return them, and their tasks would wait for a machine that may not resume.

**Test.** `tests/integration/worker/test_owner_warnings.py`. `tests/unit/exchange/test_pauses_and_clones.py` tests the recovery, and the doubling.
