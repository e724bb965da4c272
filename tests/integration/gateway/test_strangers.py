"""What a gateway gives to a client that is not enrolled, or is banned."""

import asyncio
import gzip
import zlib

import aiohttp
import pytest
from msgspec.structs import replace

from rollex.protocol.commands import AddBan, RemoveBan
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Demand
from tests.support.volunteers import open_memory_cluster
from tests.support.weights import fetch_status


@pytest.fixture
async def cluster():
    async with open_memory_cluster(gateway_count=2) as opened:
        yield opened


async def fetch_statuses(cluster, token):
    """Request the problems and the weights from each gateway, and return the distinct statuses."""
    files = (
        cluster.state.run.description.problems,
        cluster.ledger.exchange.state.root.artifacts[0].artifact.file,
    )
    return {await fetch_status(url, f.index_digest, token) for url in cluster.urls for f in files}


async def wait_for_status(cluster, token, status):
    async with asyncio.timeout(30):
        while await fetch_statuses(cluster, token) != {status}:
            await asyncio.sleep(0.05)


async def test_files_go_only_to_enrolled_workers_that_are_not_banned(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    token = volunteer.events["connected"][-1][1].download_token
    for invalid_token in ("", "1" + token, token[:-32] + "0" * 32, "\N{SNOWMAN}"):
        assert await fetch_statuses(cluster, invalid_token) == {403}
    assert await fetch_statuses(cluster, token) == {200}
    await cluster.ledger.submit(AddBan(0, ""))
    await wait_for_status(cluster, token, 403)
    await cluster.ledger.submit(RemoveBan(0))
    await wait_for_status(cluster, token, 200)


@pytest.mark.usefixtures("long_gateway_timeouts")
async def test_banned_worker_is_disconnected_although_it_sends_the_ledger_nothing(cluster):
    volunteer = cluster.add_volunteer()
    await volunteer.wait_for_running()
    volunteer.link.filter_sent = lambda message: None if isinstance(message, Demand) else message
    await cluster.ledger.submit(AddBan(0, "the operator's reason"))
    with pytest.raises(RefusedError, match="the operator's reason"):
        await asyncio.wait_for(volunteer.task, 30)
    assert len(volunteer.link.attempted_urls) == 1


async def test_hello_without_an_invite_causes_no_log_entry(cluster, monkeypatch):
    monkeypatch.delattr(type(cluster.ledger), "submit")
    stranger = cluster.add_volunteer(replace(cluster.invite, token=b""))
    with pytest.raises(RefusedError, match=Reason.INVALID_INVITE):
        await asyncio.wait_for(stranger.task, 30)


async def test_request_body_is_not_decompressed(cluster, monkeypatch):
    calls, create_decompressor = [], zlib.decompressobj
    monkeypatch.setattr(
        zlib, "decompressobj", lambda *a, **k: calls.append(a) or create_decompressor(*a, **k)
    )
    options = {"data": gzip.compress(bytes(10**7)), "headers": {"Content-Encoding": "gzip"}}
    async with aiohttp.request("GET", cluster.urls[0], **options) as response:
        assert response.status == 404
    assert calls == []
