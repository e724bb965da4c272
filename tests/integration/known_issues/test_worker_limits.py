"""The owner's caps and pauses, and what the worker tells its owner."""

import time

from aiohttp import web

from rollex.protocol.messages import SESSION_PATH, Committed
from rollex.worker.events import IdleReason
from rollex.worker.link import WebSocketLink
from tests.support.known_issues import is_true_within, mark_known_issue
from tests.support.volunteers import open_memory_cluster
from tests.support.weights import serve_routes


@mark_known_issue("a frame is sent at once, and each connection has its own pacing")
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


@mark_known_issue("the scheduler reserves no space for running samples")
async def test_outbox_exceeds_its_cap_by_at_most_one_sample():
    max_bytes, slot_count = 1000, 16
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer(slot_count=slot_count, max_outbox_bytes=max_bytes)
        volunteer.link.filter_received = lambda message: (
            None if isinstance(message, Committed) else message
        )
        await volunteer.wait_for_running(slot_count)
        volunteer.permit_batches(1000)
        await volunteer.wait_until(
            lambda: (
                (IdleReason.OUTBOX_FULL,) in volunteer.events["waiting"]
                and not volunteer.runner.running_ids
            )
        )
        sizes = [len(submission.payload) for (submission,) in volunteer.events["sample_finished"]]
        assert sum(sizes) <= max_bytes + max(sizes)
