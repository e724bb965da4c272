# A restore dropped the audits that were pending at its backup

It is what remained of [forgiven audits](bug-031-pending-audits-forgiven.md).

**Found by** an independent model tester of the known issues.

**How it showed.** A worker forged while the verifiers were down, and a backup was taken. After its restore, nobody was banned.

**Cause.** A backup kept only audits that already had a mismatch.

**Fix.** It keeps every audit whose payload it can read and whose weights the root has, and the restored run decides it. No pin is needed: a payload is deleted only after its audit has ended, and a ban keeps it.
Any other audit costs the credit at stake, as before. An audit that is drawn after the backup is lost with its sample.

**Cost.** A backup holds those payloads in memory, and has the routes to their versions, usually at most one more snapshot.

**Tests.** `test_restored_run_decides_an_audit_that_was_pending_at_the_backup` in tests/unit/exchange/test_pending_audits.py, and tests/reproductions/verifiers/restore_drops_audit.py.
