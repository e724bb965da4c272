"""The owner's caps on uploads and on the disk."""

import time
from functools import partial

import pytest
from aiohttp import web
from msgspec.structs import replace

from rollex.protocol.messages import SESSION_PATH, Committed, Grant, Reveal
from rollex.protocol.run import SamplingParameters
from rollex.worker.core import Worker
from rollex.worker.events import IdleReason
from rollex.worker.link import WebSocketLink
from tests.support.known_issues import is_true_within
from tests.support.volunteers import open_memory_cluster
from tests.support.weights import serve_routes


async def test_upload_cap_holds_across_connections():
    bytes_per_s, frame, received_sizes = 1000, bytes(256_000), []

    async def receive_frames(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            received_sizes.append(len(message.data))
        return socket

    link, started_at = WebSocketLink(upload_bytes_per_s=bytes_per_s), time.monotonic()
    async with serve_routes([web.get(SESSION_PATH, receive_frames)]) as url:
        for count in (1, 2):
            connection = await link.connect(url)
            connection.send(frame)
            await is_true_within(lambda count=count: len(received_sizes) == count, 10)
            await connection.close()
        await link.close()
    assert sum(received_sizes) <= len(frame) + bytes_per_s * (time.monotonic() - started_at)


async def test_heartbeats_are_answered_while_a_reveal_waits_for_the_upload_cap(monkeypatch):
    link, grants = WebSocketLink(upload_bytes_per_s=10**6), []
    monkeypatch.setattr("rollex.worker.demand.HEARTBEAT_INTERVAL_S", 0.05)
    monkeypatch.setattr(
        "tests.support.volunteers.Worker", partial(Worker, upload_pacer=link.upload_pacer)
    )

    def record_grant(message):
        if isinstance(message, Committed) and not volunteer.events["committed"]:
            # As if an earlier sample had just used 3 s of the cap.
            link.upload_pacer.charge_bytes(3 * 10**6)
        is_reveal_pending = volunteer.events["committed"] and not volunteer.link.list_sent(Reveal)
        if isinstance(message, Grant) and is_reveal_pending:
            grants.append(message)
        return message

    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer(link=link)
        volunteer.link.filter_received = record_grant
        await volunteer.submit_samples()
        assert len(grants) > 2


async def test_worker_takes_no_lease_that_its_upload_cap_would_make_stale(monkeypatch):
    link = WebSocketLink(upload_bytes_per_s=1)
    monkeypatch.setattr(
        "tests.support.volunteers.Worker", partial(Worker, upload_pacer=link.upload_pacer)
    )
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer()
        link.upload_pacer.charge_bytes(1000)
        volunteer.permit_batches(1000)
        await volunteer.wait_until(
            lambda: (
                (IdleReason.OUTBOX_FULL,) in volunteer.events["waiting"]
                or len(volunteer.events["sample_finished"]) > 8
            )
        )
        assert len(volunteer.events["sample_finished"]) <= 8
    await link.close()


@pytest.mark.parametrize("max_bytes", [1, 1000, 5000])
async def test_outbox_exceeds_its_cap_only_with_a_single_sample(max_bytes):
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer(slot_count=16, max_outbox_bytes=max_bytes)
        volunteer.link.filter_received = lambda message: (
            None if isinstance(message, Committed) else message
        )
        volunteer.permit_batches(1000)
        await volunteer.wait_until(
            lambda: (
                (IdleReason.OUTBOX_FULL,) in volunteer.events["waiting"]
                and not volunteer.runner.running_ids
            )
        )
        sizes = [len(submission.payload) for (submission,) in volunteer.events["sample_finished"]]
        assert sum(sizes) <= max(max_bytes, *sizes)
        volunteer.link.filter_received = lambda message: message
        await volunteer.wait_for_acknowledged(len(sizes) + 1)


async def test_grant_with_a_raised_max_tokens_starts_only_what_the_outbox_can_hold():
    sampling = SamplingParameters(max_tokens=65_536)

    def raise_max_tokens(message):
        if not isinstance(message, Grant):
            return message
        return replace(
            message, leases=[replace(each, sampling=sampling) for each in message.leases]
        )

    async with open_memory_cluster() as cluster:
        # It holds 16 payloads of the run's `max_tokens`, and two of the raised one.
        volunteer = cluster.add_volunteer(slot_count=16, max_outbox_bytes=1_200_000)
        volunteer.link.filter_received = raise_max_tokens
        await volunteer.wait_until(
            lambda: len(volunteer.events["lease_granted"]) > 2 and volunteer.runner.running_ids
        )
        await volunteer.wait_until(lambda: len(volunteer.runner.running_ids) > 1)
        assert len(volunteer.runner.running_ids) == 2
        lease_count = len(volunteer.events["lease_granted"])
        volunteer.permit_batches(1000)
        await volunteer.wait_for_acknowledged(lease_count)
        assert not volunteer.events["lease_ended"]
