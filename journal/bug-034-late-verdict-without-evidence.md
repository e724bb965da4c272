# A late verdict banned without evidence

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** A policy process was stopped during a forger's audit, and continued 16 versions later. The forger was banned, but
`ban verify` exited with 1. With two verifiers and the rule of confirmation, the late mismatch was ignored instead.

**Cause.** An audit ended four versions after its sample, even while it ran. That released its payload and weights.

**Fix.** An audit stays for 10 minutes after each assignment, or longer if audits are slow. Each cell tells the root the versions of its
pending audits, and the root keeps their routes. After eight assignments it expires as before, so a payload that crashes verifiers does not stay.

A sole verifier's verdict that was later still had no evidence. So an audit that expires while an online verifier has it is now only *detached*: it costs the worker's credit
and holds no sample, but keeps its payload and weights until the verifier reports or times out. A rescore [keeps its payload](bug-late-mismatch-is-dropped.md) likewise.

**Left.** Near `disk_limit_mb` the weights are deleted like other optional files. A verifier that the ledger has timed out holds no check, and its `fail` still bans.
That lacks evidence for a rescore whose sample has ended, and for an audit that other verifiers gave up or that took eight assignments.

**Cost.** Old weights stay while their audits do, so a hung policy process keeps them until its timeout. If an audit hangs on the only verifier, its worker's later samples wait for up to
10 minutes, where they waited for the version window and the worker lost its credit.

**Tests.** tests/unit/exchange/test_audit_retention.py and test_late_verdicts.py.
