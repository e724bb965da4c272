"""Samples that span versions, from a real worker process to a verdict and `ban verify`."""

import asyncio

import pytest
from msgspec.structs import replace

from rollex.admin.evidence import reproduce_ban
from rollex.cluster.clients import Clients
from rollex.execution.interface import Output
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.protocol.commands import Outcome
from rollex.protocol.messages import Demand, Reservation
from rollex.protocol.payloads import Payload, decode_payload, encode_payload
from rollex.protocol.queries import ListBans
from rollex.protocol.run import PluginSpec
from rollex.protocol.segments import Segment
from rollex.protocol.settings import VerificationSettings
from rollex.verifier import weights
from rollex.verifier.service import VerifierOptions, run_verifier
from tests.support.volunteer_machine import open_machine
from tests.support.volunteers import cancel_task, open_memory_cluster
from tests.support.waiting import wait_until

FULL_AUDITS = VerificationSettings(min_audit_rate=1)


@pytest.mark.parametrize("memory_share", [0, 0.25], ids=["one copy", "several copies"])
async def test_samples_that_outlive_their_version_pass(tmp_path, monkeypatch, memory_share):
    async def start_runner(run):
        return await ProcessRunner.start(run.policy, run.environment, run.sampling, PoolOptions(2))

    monkeypatch.setattr(weights, "MAX_MEMORY_SHARE", memory_share)
    policy = PluginSpec("paced", {"median_tokens": 1000, "gate_path": str(tmp_path / "gate")})
    settings = {"policy": policy, "verification": FULL_AUDITS}
    async with open_machine(tmp_path, monkeypatch, **settings) as machine:
        cluster, ids_path = machine.cluster, tmp_path / "gate.ids"
        machine.gate_path.touch()
        await machine.start_worker("--batch-size=2")
        await wait_until(lambda: ids_path.exists() and ids_path.read_text() == "[1, 2]")
        await cluster.publish_versions(2)
        await machine.wait_for_status(installed_version=2)
        machine.gate_path.unlink()
        verifier = asyncio.create_task(
            run_verifier(VerifierOptions(), cluster.ledger, cluster.stores, start_runner)
        )
        samples = [cluster.state.samples[sample_id] for sample_id in (1, 2)]
        await wait_until(lambda: all(sample.is_reexecuted for sample in samples))
        await cancel_task(verifier)
        assert [(sample.version, sample.newest_version) for sample in samples] == [(0, 2)] * 2
        assert not cluster.state.bans


async def test_false_segments_earn_a_ban_that_can_be_reproduced():
    segments, reservations = (Segment(0, 10), Segment(1, 40)), []

    def reserve_a_switch(message):
        if isinstance(message, Demand):
            return replace(
                message, token_count=10, reservations=reservations * (message.version == 1)
            )
        return message

    async with open_memory_cluster(verification=FULL_AUDITS) as cluster:
        volunteer = cluster.add_volunteer()
        volunteer.link.filter_sent = reserve_a_switch
        [sample_id] = await volunteer.wait_for_running()
        generate_outputs = volunteer.runner._generate_outputs

        def claim_a_switch(*arguments):
            [output] = generate_outputs(*arguments)
            generation = replace(decode_payload(output.payload).generation, segments=segments)
            return [Output(output.version, encode_payload(Payload(generation, None)))]

        volunteer.runner._generate_outputs = claim_a_switch
        reservations.append(Reservation(sample_id, segments))
        await cluster.publish_versions()
        await wait_until(lambda: cluster.state.samples[sample_id].reservations == segments)
        await volunteer.submit_samples()
        cluster.start_verifier()
        await wait_until(lambda: cluster.state.bans)
        [ban] = await cluster.ledger.query(ListBans())
        clients = Clients(cluster.ledger, cluster.stores)
        verdict = await reproduce_ban(clients, ban.worker_id)
        assert verdict.outcome is Outcome.FAIL
        assert verdict.detail.startswith("position 10:")
