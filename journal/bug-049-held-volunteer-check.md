# A held volunteer check stalled training

**Found by** an independent model tester of the intake, on 0.5.0.

**How it showed.** With `checker_rate = 0.1`, a client that kept two leases and sent only heartbeats made steps take 80 to 120 s.

**Cause.** A pending volunteer check holds every later sample of the checked worker. Its deadline counted versions, which those
samples had stopped.

**Fix.** Ticks cancel a check after four times the fleet's mean generation time, and 5 s at least. The timeout does not follow the
step duration, which a held check lengthens. A cancelled lease counts against nobody.

**Cost.** A checker that is over four times slower than the fleet loses its checks. A client that holds checks can still delay a
step by one timeout.

**Test.** `test_volunteer_check_that_is_held_stops_blocking_without_a_new_version` in `tests/unit/exchange/test_pending_audits.py`.
