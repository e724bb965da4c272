"""Workers return to a gateway that restarts, and move to one that is added."""

import asyncio
import time

import msgspec
import pytest

from rollex.protocol.messages import (
    Acknowledged,
)
from rollex.worker import gateway_policy
from tests.support.exchange import check_invariants
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until

MOVE_DELAY_S = 0.1


@pytest.fixture
async def cluster(monkeypatch):
    monkeypatch.setattr(gateway_policy, "MAX_MOVE_DELAY_S", MOVE_DELAY_S)
    monkeypatch.setattr(gateway_policy, "HEARTBEAT_INTERVAL_S", MOVE_DELAY_S)
    async with open_memory_cluster(gateway_count=2) as opened:
        yield opened
        check_invariants(opened.state)


async def stop_first_gateway(cluster, volunteer, lease_count=1):
    await volunteer.wait_for_running(lease_count)
    url = volunteer.gateway_url
    await cluster.stop_gateway(url)
    await volunteer.wait_until(lambda: volunteer.gateway_url != url)
    return url


async def advertise_all_gateways(cluster):
    await cluster.stop_gateway(cluster.urls[0])
    await cluster.start_gateway(cluster.urls[0], advertised_urls=cluster.urls)


async def test_worker_returns_to_a_restarted_gateway_with_its_lease(cluster):
    volunteer = cluster.add_volunteer()
    url = await stop_first_gateway(cluster, volunteer)
    await volunteer.wait_until(lambda: volunteer.link.attempted_urls.count(url) > 3)
    await cluster.start_gateway(url)
    await volunteer.wait_until(lambda: volunteer.gateway_url == url)
    await volunteer.submit_samples()
    await asyncio.sleep(5 * MOVE_DELAY_S)
    assert volunteer.acknowledged_ids == [1]
    assert len(volunteer.events["connected"]) == 3
    assert len(volunteer.events["disconnected"]) == 1
    assert not cluster.state.totals.lost_lease_counts


async def test_unanswered_request_delays_a_move_and_is_repeated_after_it(cluster):
    volunteer = cluster.add_volunteer()
    url = await stop_first_gateway(cluster, volunteer)
    volunteer.link.filter_received = lambda message: (
        None if isinstance(message, Acknowledged) else message
    )
    started_at = time.monotonic()
    volunteer.permit_batches()
    await volunteer.wait_until(lambda: volunteer.events["reveal_sent"])
    await cluster.start_gateway(url)
    await volunteer.wait_until(lambda: volunteer.gateway_url == url)
    # A pause of this process can only lengthen the interval.
    assert time.monotonic() - started_at > 6 * MOVE_DELAY_S
    volunteer.link.filter_received = lambda message: message
    await volunteer.wait_for_acknowledged(1)
    assert volunteer.acknowledged_ids == [1]


async def test_worker_that_is_never_idle_moves_and_loses_no_lease(cluster, monkeypatch):
    volunteer = cluster.add_volunteer(slot_count=8)
    url = await stop_first_gateway(cluster, volunteer, lease_count=8)
    stored_payloads, put_blobs = [], cluster.stores.put_blobs

    async def put_blobs_slowly(blobs, **options):
        await asyncio.sleep(0.2)
        stored_payloads.extend(map(bytes, blobs))
        return await put_blobs(blobs, **options)

    monkeypatch.setattr(cluster.stores, "put_blobs", put_blobs_slowly)
    volunteer.permit_batches(100_000)
    await volunteer.wait_for_acknowledged(1)
    await cluster.start_gateway(url)
    await volunteer.wait_until(lambda: volunteer.gateway_url == url)
    granted_ids = {lease.sample_id for (lease,) in volunteer.events["lease_granted"]}
    await volunteer.wait_until(lambda: granted_ids <= set(volunteer.acknowledged_ids))
    assert not cluster.state.totals.lost_lease_counts
    assert len(stored_payloads) == len(set(stored_payloads))


async def test_some_workers_move_to_a_gateway_that_their_invite_lacks(cluster):
    await advertise_all_gateways(cluster)
    invite = msgspec.structs.replace(cluster.invite, gateway_urls=cluster.urls[:1])
    volunteers = [cluster.add_volunteer(invite) for _ in range(24)]
    for volunteer in volunteers:
        await volunteer.wait_for_running()
    await wait_until(lambda: {worker.gateway_url for worker in volunteers} == set(cluster.urls))
