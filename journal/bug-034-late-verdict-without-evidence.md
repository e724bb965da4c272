# A late verdict banned without evidence

**Found by** an independent model tester of the known issues, on 0.5.0.

**How it showed.** A policy process was stopped during a forger's audit, and continued 16 versions later. The forger was banned, but
`ban verify` exited with 1. With two verifiers and the rule of confirmation, the late mismatch was ignored instead.

**Cause.** An audit ended four versions after its sample, even while it ran. That released its payload and weights.

**Fix.** An audit stays for 10 minutes after each assignment, or longer if audits are slow. Each cell tells the root the versions of its
pending audits, and the root keeps their routes. After eight assignments it expires as before, so a payload that crashes verifiers does not stay.

**Left.** A sole verifier's verdict that is later still bans without evidence, since a failed verdict must ban. Near `disk_limit_mb` the
weights are deleted like other optional files.

**Cost.** Old weights stay while their audits do. If an audit hangs on the only verifier, its worker's later samples wait for up to
10 minutes, where they waited for the version window and the worker lost its credit.

**Test.** tests/unit/exchange/test_audit_retention.py.
