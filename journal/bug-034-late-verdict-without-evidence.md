# A late verdict banned without evidence

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** A policy process was stopped during a forger's audit, and continued 16 versions later. The forger was banned, but
`ban verify` exited with 1. With two verifiers and the rule of confirmation, the late mismatch was ignored instead.

**Cause.** An audit ended four versions after its sample, even while it ran. That released its payload and weights.

**Fix.** An audit stays for 10 minutes after each assignment, or longer if audits are slow. Each cell tells the root the versions of its
pending audits, and the root keeps their routes. After eight assignments it expires as before, so a payload that crashes verifiers does not stay.

A sole verifier's verdict that was later still had no evidence. So an audit that expires while an online verifier has it is now only *detached*: it costs the worker's credit
and holds no sample, but keeps its payload and weights until the verifier reports or times out. A rescore [keeps its payload](bug-late-mismatch-is-dropped.md) likewise.

If its verifier times out, the rescore stays pending, with its payload, until any verifier has a result or [another times out with it](bug-fatal-rescore.md). The cell also keeps the hashes of such rescores' versions:
an independent model tester of trust had an overclaim confirmed over eight versions late, and `ban verify` could not check its signature.

**Left.** Near `disk_limit_mb` the weights are deleted like other optional files. A verifier that the ledger has timed out holds no check, and its `fail` still bans.
That lacks evidence only if other verifiers have passed the check, given it up or timed out with it meanwhile, or for an audit that took eight assignments.

**Cost.** Old weights stay while their audits do, so a hung policy process keeps them until its timeout. If an audit hangs on the only verifier, its worker's later samples wait for up to
10 minutes, where they waited for the version window and the worker lost its credit. After a verifier's timeout, others score up to 4,096 samples that may have expired.

**Tests.** tests/unit/exchange/test_audit_retention.py and test_late_verdicts.py, and tests/reproductions/verifiers/late_overclaim_cannot_be_verified.py.
