"""What a worker gains by showing its samples to a second gateway process."""

import aiohttp
import pytest
from msgspec.structs import replace

from rollex.gateway.demands import DemandTracker
from rollex.protocol.invites import encode_invite
from tests.integration.gateway.test_sessions import PlainWorker
from tests.support.volunteers import open_memory_cluster


@pytest.fixture
async def worker_and_other_url():
    async with open_memory_cluster(gateway_count=2) as cluster, aiohttp.ClientSession() as http:
        invite = replace(cluster.invite, gateway_urls=cluster.urls[:1])
        worker = PlainWorker(http, encode_invite(invite))
        assert (await worker.join())[0] == "welcome"
        yield worker, cluster.urls[1]


async def test_acknowledged_sample_allows_no_upload_through_another_gateway(worker_and_other_url):
    worker, other_url = worker_and_other_url
    [lease] = await worker.take_leases(1)
    assert await worker.submit(lease) == ["acknowledged", lease[0]]
    worker.url, send, names = other_url, worker.send, []
    await worker.join(held_sample_ids=[lease[0]])
    worker.send = lambda name, *fields: names.append(name) or send(name, *fields)

    assert (await worker.submit(lease, salt=b"1" * 16))[:2] == ["refusal", "commitment_mismatch"]
    assert names == ["commit"]
    assert await worker.submit(lease) == ["acknowledged", lease[0]]


async def test_only_the_first_acknowledgement_is_a_delivery(worker_and_other_url, monkeypatch):
    """Deliveries decide who gets a reopened task, whose seeds a colluder may know."""
    (worker, other_url), deliveries = worker_and_other_url, []
    monkeypatch.setattr(DemandTracker, "record_delivery", lambda *row: deliveries.append(row))
    leases, first_socket = await worker.take_leases(2), worker.socket
    worker.url = other_url
    await worker.join(held_sample_ids=[lease[0] for lease in leases])
    second_socket = worker.socket

    for lease_count, lease in enumerate(leases, start=1):
        for worker.socket in (first_socket, second_socket, second_socket):
            assert await worker.submit(lease) == ["acknowledged", lease[0]]
            assert len(deliveries) == lease_count
