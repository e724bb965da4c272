# An outage of a cell erased the trust of honest workers

**Found by** an independent model tester of the core.

**How it showed.** A cell was killed with audits pending and restarted 14 versions later. Two of six honest workers with a
reputation of 1,000 then had half of their samples audited.

**Cause.** The cell skipped to the root's version, and dropped the old audits as if they had been inconclusive.

**Fix.** When a cell skips more versions than an audit's grace period, the workers keep their credit and
[owe the audits](bug-031-pending-audits-forgiven.md). A shorter skip still forfeits it, since a forger can make an audit slow.

**Cost.** One replacement audit for each that was lost.

**Test.** `test_audit_that_expires_in_an_outage_of_its_cell_keeps_the_trust` in `tests/unit/exchange/test_pending_audits.py`.
