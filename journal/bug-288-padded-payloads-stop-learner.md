# Under `disk_limit_mb`, one key stopped the learner, which could not restart

**Found by** an independent model reviewer of the state machine.

**How it showed.** 256 padded payloads, all rejected later, made the ledger refuse the publication and every new session with "needs at least 94 MB".

**Cause.** The size of a step was estimated from the mean of all acknowledged payloads, and that estimate was a reason to refuse.

**Fix.** A step's size is estimated as at most 1.5 times the mean of consumed payloads. Until one is consumed, no step is counted in a refusal.

**Rejected.** Clipping the one mean: it also reserves space for leases, and honest lengths have a long tail, so the disk would overfill.

**Cost.** One field in a cell's state, and up to 64 additions for each batch. Padded payloads still raise the reserve for leases until later samples lower it, which can slow admission and evict optional files early.

**Tests.** tests/unit/exchange/test_padded_payloads.py.
