"""The hang limit of a lease applies to each call of the policy, not to a whole self-test."""

from unittest.mock import Mock

import pytest

from rollex.execution.inline import InlineRunner
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from rollex.verifier import audits, leases, service
from tests.integration.verifier.test_votes import run_host
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until


@pytest.mark.parametrize("is_hung", [False, True])
async def test_self_test_before_first_audit_renews_the_lease_unless_a_call_hangs(
    monkeypatch, is_hung
):
    call_duration_s = leases.INITIAL_HANG_S * (1.1 if is_hung else 0.9)
    subject, renewal_counts = leases.Leases(), []
    monkeypatch.setattr(service, "Leases", lambda: subject)
    monkeypatch.setattr(leases, "time", clock := Mock())
    monkeypatch.setattr(audits, "time", clock)
    clock.monotonic.return_value = 0.0

    def add_call_duration(method):
        async def run_call(*arguments):
            clock.monotonic.return_value += call_duration_s
            renewal_counts.append(len(subject.take_renewals()[1]))
            return await method(*arguments)

        return run_call

    for name in ("generate_probe", "verify_payloads", "replay_payload"):
        monkeypatch.setattr(InlineRunner, name, add_call_duration(getattr(InlineRunner, name)))
    verification = VerificationSettings(1, 1, probation_count=0)
    async with open_memory_cluster(verification=verification) as cluster, run_host(cluster):
        await cluster.add_volunteer().submit_samples()
        await wait_until(lambda: cluster.state.state_counts[SampleState.VERIFIED] == 1)
    # The self-test makes five calls, and the audit one.
    assert renewal_counts[:6] == [0 if is_hung else 1] * 6
