"""Requests that are valid one by one, but must not exhaust a gateway together."""

import asyncio
import contextlib
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from nacl.signing import SigningKey

from rollex.gateway import submissions
from rollex.gateway.intake import IntakeQueue
from rollex.ledger.client.replica_protocol import MAX_REQUEST_BYTES
from rollex.protocol.errors import Reason
from rollex.protocol.limits import (
    MAX_LEASES_PER_SESSION,
    MAX_SAMPLES_PER_COMMAND,
    SAMPLES_PER_ARCHIVE_PAGE,
)
from rollex.protocol.messages import (
    SESSION_PATH,
    Commit,
    Committed,
    Demand,
    Grant,
    Hello,
    Ping,
    Pong,
    Refusal,
    Welcome,
    decode_gateway_message,
)
from rollex.protocol.operations import AttachSession
from rollex.protocol.queries import GetPosition, LedgerPosition
from rollex.protocol.samples import SampleState, get_page_index
from rollex.protocol.signing import sign_challenge, sign_commitment
from tests.support.volunteers import INVITE_TOKEN, cancel_task, open_memory_cluster
from tests.support.waiting import wait_until

FLOOD_COUNT = 2000


@pytest.fixture
async def cluster():
    async with open_memory_cluster() as opened:
        yield opened


@pytest.fixture
async def socket(cluster):
    url = cluster.urls[0] + SESSION_PATH
    async with aiohttp.ClientSession() as http, http.ws_connect(url, autoping=False) as opened:
        yield opened


async def exchange_message(socket, message, reply_type):
    await socket.send_bytes(msgspec.msgpack.encode(message))
    while not isinstance(reply := decode_gateway_message(await socket.receive_bytes()), reply_type):
        pass
    return reply


async def attach_worker(cluster, socket, key=None, held_ids=(), session_id=1):
    key, run = key or SigningKey.generate(), cluster.state.run.description
    nonce = decode_gateway_message(await socket.receive_bytes()).nonce
    signature = sign_challenge(key, run.run_id, nonce)
    hello = Hello(
        bytes(key.verify_key),
        signature,
        session_id,
        INVITE_TOKEN,
        "",
        run.fingerprint,
        1,
        [*held_ids],
    )
    await exchange_message(socket, hello, Welcome)
    return key


async def count_completed_calls(call):
    """Return how many of `FLOOD_COUNT` calls finish in 2 s, in which 40 credits are earned."""
    completed_count = 0
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(2):
            while completed_count < FLOOD_COUNT:
                await call()
                completed_count += 1
    return completed_count


async def test_largest_operations_fit_in_the_ledger_request_limit(cluster, monkeypatch):
    sizes, results, submit = [], [], cluster.ledger.submit

    async def submit_and_measure(command, **options):
        sizes.append(len(msgspec.msgpack.encode(command)))
        return await submit(command, **options)

    monkeypatch.setattr(cluster.ledger, "submit", submit_and_measure)
    intake = IntakeQueue(cluster.ledger, cluster.stores)
    held_ids = [2**63 - 1] * MAX_LEASES_PER_SESSION
    for _ in range(MAX_SAMPLES_PER_COMMAND):
        uninvited = AttachSession(bytes(32), 1, bytes(32), "", 1, held_ids)
        intake.submit_operation(uninvited, results.append)
    task = asyncio.create_task(intake.run())
    await wait_until(lambda: len(results) == MAX_SAMPLES_PER_COMMAND)
    await cancel_task(task)
    assert max(sizes) < MAX_REQUEST_BYTES


async def test_leases_that_are_sent_again_earn_no_credits(cluster, socket):
    await attach_worker(cluster, socket)
    for _ in range(30):
        await exchange_message(socket, Demand(0, 8, last_sample_id=0), Grant)
    assert await count_completed_calls(lambda: exchange_message(socket, Ping(), Pong)) < 200


async def test_invented_held_leases_earn_no_credits(cluster, socket):
    await attach_worker(cluster, socket, held_ids=range(1, MAX_LEASES_PER_SESSION + 1))
    assert await count_completed_calls(lambda: exchange_message(socket, Ping(), Pong)) < 200


async def test_reconnecting_earns_no_credits(cluster):
    key = SigningKey.generate()

    async def send_burst():
        async with http.ws_connect(cluster.urls[0] + SESSION_PATH) as socket:
            await attach_worker(cluster, socket, key)
            for _ in range(50):
                await exchange_message(socket, Ping(), Pong)

    async with aiohttp.ClientSession() as http:
        assert await count_completed_calls(send_burst) < 4


async def test_websocket_pings_are_answered_within_the_rate_limit(socket):
    await socket.receive_bytes()

    async def exchange_ping():
        await socket.ping(b"probe")
        reply = await socket.receive()
        assert (reply.type, reply.data) == (aiohttp.WSMsgType.PONG, b"probe")

    assert 0 < await count_completed_calls(exchange_ping) < 200


async def test_one_connection_reads_one_archive_page_at_a_time(cluster, socket, monkeypatch):
    read_ids = []

    async def start_endless_read(_ledger, _blobs, sample_ids, _decode):
        read_ids.extend(sample_ids)
        await asyncio.Event().wait()

    monkeypatch.setattr(submissions, "read_samples", start_endless_read)
    cluster.state.retention.archived_pages[0] = digest = bytes(32)
    signature = sign_commitment(await attach_worker(cluster, socket), digest)
    for sample_id in range(1, 51):
        commit = Commit(sample_id, 0, 0, 0, digest, digest, signature)
        await socket.send_bytes(msgspec.msgpack.encode(commit))
    await exchange_message(socket, Demand(0, 0, 0), Grant)
    await wait_until(lambda: read_ids)
    assert read_ids == [1]


async def test_waiting_retries_share_the_read_of_their_archive_page(cluster, socket, monkeypatch):
    read_pages, are_retries_waiting = [], asyncio.Event()

    async def read_after_retries(_ledger, _blobs, sample_ids, _decode):
        read_pages.append({*map(get_page_index, sample_ids)})
        await are_retries_waiting.wait()
        abandoned = SimpleNamespace(worker_id=0, state=SampleState.ABANDONED)
        return [abandoned if sample_id % 2 else None for sample_id in sample_ids]

    monkeypatch.setattr(submissions, "read_samples", read_after_retries)
    cluster.state.retention.archived_pages[0] = cluster.state.retention.archived_pages[1] = (
        digest
    ) = bytes(32)
    signature = sign_commitment(await attach_worker(cluster, socket), digest)
    sample_ids = range(SAMPLES_PER_ARCHIVE_PAGE - 20, SAMPLES_PER_ARCHIVE_PAGE + 20)
    for sample_id in sample_ids:
        commit = Commit(sample_id, 0, 0, 0, digest, digest, signature)
        await socket.send_bytes(msgspec.msgpack.encode(commit))
    await exchange_message(socket, Demand(0, 0, 0), Grant)
    are_retries_waiting.set()
    reasons = {}
    while len(reasons) < len(sample_ids):
        if isinstance(reply := decode_gateway_message(await socket.receive_bytes()), Refusal):
            reasons[reply.sample_id] = reply.reason
    assert reasons == {key: Reason.STALE if key % 2 else Reason.UNKNOWN_LEASE for key in sample_ids}
    assert read_pages == [{0}, {0}, {1}]


async def test_each_archive_page_takes_one_interval(cluster, socket, monkeypatch):
    interval_count, are_retries_waiting, sleep = 0, asyncio.Event(), asyncio.sleep

    async def count_intervals(delay, *arguments):
        nonlocal interval_count
        if delay is not submissions._ARCHIVE_READ_INTERVAL_S:
            return await sleep(delay, *arguments)
        interval_count += 1
        return await are_retries_waiting.wait()

    async def read_no_samples(_ledger, _blobs, sample_ids, _decode):
        return [None] * len(sample_ids)

    monkeypatch.setattr(asyncio, "sleep", count_intervals)
    monkeypatch.setattr(submissions, "_ARCHIVE_READ_INTERVAL_S", object())
    monkeypatch.setattr(submissions, "read_samples", read_no_samples)
    digest = bytes(32)
    cluster.state.retention.archived_pages.update(dict.fromkeys(range(20), digest))
    signature = sign_commitment(await attach_worker(cluster, socket), digest)
    pending_ids = {1 + index * SAMPLES_PER_ARCHIVE_PAGE for index in range(20)}
    for sample_id in pending_ids:
        commit = Commit(sample_id, 0, 0, 0, digest, digest, signature)
        await socket.send_bytes(msgspec.msgpack.encode(commit))
    await exchange_message(socket, Demand(0, 0, 0), Grant)
    are_retries_waiting.set()
    while pending_ids:
        if isinstance(reply := decode_gateway_message(await socket.receive_bytes()), Refusal):
            pending_ids.discard(reply.sample_id)
    assert interval_count == 20


async def test_retry_is_not_answered_from_the_next_run(cluster, socket, monkeypatch):
    async def read_from_next_run(ledger, _blobs, _sample_ids, _decode):
        query_ledger = ledger.query

        async def query_next_run(query, **options):
            if isinstance(query, GetPosition):
                return LedgerPosition(b"next run", 0)
            return await query_ledger(query, **options)

        monkeypatch.setattr(ledger, "query", query_next_run)
        return [None]

    monkeypatch.setattr(submissions, "read_samples", read_from_next_run)
    cluster.state.retention.archived_pages[0] = digest = bytes(32)
    signature = sign_commitment(await attach_worker(cluster, socket), digest)
    refusal = await exchange_message(socket, Commit(1, 0, 0, 0, digest, digest, signature), Refusal)
    assert refusal.reason is Reason.UNAVAILABLE


async def test_only_the_first_commit_of_a_lease_is_accepted_without_the_ledger(cluster, socket):
    key = await attach_worker(cluster, socket)
    [lease] = (await exchange_message(socket, Demand(0, 1, 0), Grant)).leases

    def create_commit(commitment):
        terms = lease.sample_id, lease.task_id, lease.seed, 0, bytes(32)
        return Commit(*terms, commitment, sign_commitment(key, commitment))

    cluster.ledger.has_quorum.clear()
    await exchange_message(socket, create_commit(bytes(32)), Committed)
    refusal = await exchange_message(socket, create_commit(b"1" * 32), Refusal)
    assert refusal.reason is Reason.COMMITMENT_MISMATCH
    cluster.ledger.has_quorum.set()
    refusal = await exchange_message(socket, create_commit(bytes(32)), Refusal)
    assert refusal.reason is Reason.WRONG_WEIGHTS
