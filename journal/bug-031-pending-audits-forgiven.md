# A new run, a restore and a move forgave pending audits

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** While the verifier was down, a trusted worker submitted 144 forgeries, of which some were drawn. After
`run new`, a restore or `account move` it was neither banned nor on probation, and its next forgeries were verified.

**Cause.** `end_work_in_flight` dropped the audits with no trace. A move waited for the account's samples, but an audit outlives
its sample, and its expiry then forfeited the credit of the old worker ID.

**Fix.** A move waits for the account's audits. A run's end and a backup cannot, since they delete the payloads. Each drawn audit
that they end is added to `Trust.owed_audit_count`: that many of the worker's next samples are re-executed, and it is on
probation until they pass.

A forger could predict those audits, so the worker's audit rate then stays at 25% until a secret draw ends that, after 48 samples on
average. One that forges again at once now gets about 4 samples through, not 19. An audit with a first mismatch forfeits the credit.

A forger that stayed honest for that long could still spend its credit twice. Forfeiting all credit would stop that, but `run new` promises to keep trust,
and the fastest honest workers nearly always have an audit pending. The bound needs less. If a forgery is drawn with probability p, and that costs D samples of
credit, step 4 of the proof holds when D ≥ c (1 - p) / p, which is at most 228. So a lost audit now takes that much from the credit that the worker had at the draw.

**Left.** The forger is not banned, and `ban report` does not list its earlier samples. Once the payload is deleted, its record equals that of an honest worker.
`run new` now [waits for the audits from before the command](bug-run-new-drops-pending-checks.md). A restore cannot know of
audits that were drawn after its backup at all.

**Cost.** About ten more audits for each worker that had one pending, and up to 25 if its credit was below 456 samples. A moving account can idle for four more versions, and `account move` waits while cell 0 has no verifier.

**Tests.** `tests/unit/exchange/test_pending_audits.py`, and `test_bound_holds_if_a_forgerys_audit_never_runs` in `test_trust.py`.
