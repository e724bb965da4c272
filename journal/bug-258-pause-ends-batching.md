# A pause of 2.5 s made rescores four times as expensive for ten minutes

**Found by** an independent model tester of the system's limits.

**How it showed.** After one pause of a verifier, a rescore took 334 µs instead of 75, and the learner got a third fewer samples.

**Cause.** A batch that took 2 s by the clock ended batching for 600 s, as a defence against slow samples.

**Fix.** It ends batching for 2 s. That becomes 600 s only if a sample of that batch then proves slow alone.

**Cost.** Until a slow sample's score ends, another of a different worker can cancel one more batch every 4 s.

**Tests.** tests/unit/verifier/test_slots.py.
