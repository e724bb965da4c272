"""A gateway whose event loop is slow serves fewer workers."""

import asyncio
import math
import time
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest

from rollex.gateway import overload
from rollex.protocol import pages
from rollex.protocol.errors import Reason
from rollex.protocol.messages import (
    SESSION_PATH,
    Commit,
    Ping,
    Pong,
    Refusal,
    decode_gateway_message,
)
from rollex.protocol.signing import sign_commitment
from tests.integration.gateway.test_limits import attach_worker, exchange_message
from tests.support.exchange import Harness
from tests.support.volunteers import open_memory_cluster


async def receive_refusal(socket):
    async with asyncio.timeout(30):
        while not isinstance(
            reply := decode_gateway_message(await socket.receive_bytes()), Refusal
        ):
            pass
    return reply


async def test_overloaded_gateway_refuses_excess_workers_until_it_recovers(monkeypatch):
    lags_s = asyncio.Queue()
    monkeypatch.setattr(overload, "measure_loop_lag_s", lags_s.get)
    monkeypatch.setattr(overload, "MIN_WORKER_LIMIT", 2)
    async with open_memory_cluster() as cluster, aiohttp.ClientSession() as http:
        url = cluster.urls[0] + SESSION_PATH
        *sockets, late_socket = [await http.ws_connect(url) for _ in range(5)]
        for session_id, socket in enumerate(sockets, start=2):
            await attach_worker(cluster, socket, session_id=session_id)
        lags_s.put_nowait(1.0)
        for socket in sockets[2:]:
            refusal = await receive_refusal(socket)
            assert (refusal.reason, refusal.retry_after_s) == (Reason.UNAVAILABLE, 30)
        with pytest.raises(aiohttp.WSServerHandshakeError) as error:
            await http.ws_connect(url)
        assert (error.value.status, error.value.headers["Retry-After"]) == (503, "30")
        # The connection closes instead of giving `Welcome`.
        with pytest.raises(aiohttp.WSMessageTypeError):
            await attach_worker(cluster, late_socket)
        lags_s.put_nowait(0.0)
        for socket in sockets[:2]:
            await exchange_message(socket, Ping(), Pong)
        await attach_worker(cluster, await http.ws_connect(url))


async def test_gateway_that_is_slower_than_the_others_sends_workers_away(monkeypatch):
    lags_s = asyncio.Queue()
    monkeypatch.setattr(overload, "measure_loop_lag_s", lags_s.get)
    monkeypatch.setattr(overload, "MIN_WORKER_LIMIT", 2)
    monkeypatch.setattr(overload.SlownessDetector, "take_verdict", lambda _: True)
    async with open_memory_cluster(2) as cluster, aiohttp.ClientSession() as http:
        for url in cluster.urls:
            await cluster.stop_gateway(url)
        await cluster.start_gateway(cluster.urls[0], advertised_urls=cluster.urls)
        sockets = [await http.ws_connect(cluster.urls[0] + SESSION_PATH) for _ in range(4)]
        for session_id, socket in enumerate(sockets, start=2):
            await attach_worker(cluster, socket, session_id=session_id)
        lags_s.put_nowait(0.01)
        assert (await receive_refusal(sockets[3])).reason is Reason.UNAVAILABLE
        await exchange_message(sockets[2], Ping(), Pong)


@pytest.mark.parametrize("is_sustained", [False, True])
async def test_one_pause_is_no_overload(monkeypatch, is_sustained):
    monkeypatch.setattr(overload, "WINDOW_S", 0)
    pause_s = 0.3 if is_sustained else 2.0
    task = asyncio.create_task(overload.measure_loop_lag_s())
    while True:
        await asyncio.sleep(0)
        time.sleep(pause_s)
        if task.done() or not is_sustained:
            break
    assert (await task > pause_s / 2) == is_sustained


@pytest.mark.parametrize(
    ("limit", "lags_s", "expected_lag_s"),
    [
        (math.inf, [0.2, 0.9, 0.3, 0.01], 0.01),
        (math.inf, [0.3, 0.2, 0.9, 0.3], 0.2),
        (math.inf, [0.2, 1.5], 1.5),
        (200, [0.2, 0.05], 0.05),
        (199, [0.2], 0.2),
    ],
)
async def test_lag_counts_only_if_it_is_sustained_severe_or_recurring(
    monkeypatch, limit, lags_s, expected_lag_s
):
    monkeypatch.setattr(overload, "measure_loop_lag_s", measure := AsyncMock(side_effect=lags_s))
    assert await overload.measure_sustained_lag_s(limit, 100) == expected_lag_s
    assert measure.await_count == len(lags_s)


def test_limit_spares_small_fleets_and_recovers_within_a_minute():
    assert overload.compute_worker_limit(math.inf, 3000, overload.MAX_LAG_S) == math.inf
    limit = overload.compute_worker_limit(math.inf, 20, 10.0)
    assert limit > 20
    for _ in range(round(60 / overload.WINDOW_S)):
        limit = overload.compute_worker_limit(limit, 20, 0.001)
    assert limit > 3000


async def test_connections_share_a_decoded_archive_page(monkeypatch):
    harness = Harness()
    [lease] = harness.add_volunteer().submit_samples(1)
    page = pages.encode_page([harness.state.samples[lease.sample_id]])
    monkeypatch.setattr(pages, "_check_format", check_format := Mock())
    async with open_memory_cluster() as cluster, aiohttp.ClientSession() as http:
        [(digest, _)] = (await cluster.stores.put_blobs([page], is_bulk=True)).blobs
        cluster.state.retention.archived_pages[0] = digest
        for session_id in (1, 2, 3):
            socket = await http.ws_connect(cluster.urls[0] + SESSION_PATH)
            key = await attach_worker(cluster, socket, session_id=session_id)
            signature = sign_commitment(key, digest)
            commit = Commit(lease.sample_id, 0, 0, 0, digest, digest, signature)
            refusal = await exchange_message(socket, commit, Refusal)
            assert refusal.reason is not Reason.UNAVAILABLE
    assert check_format.call_count == 1
