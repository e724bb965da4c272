"""Elections, recovery and requests of three real replicas."""

import asyncio
import contextlib
import dataclasses
import shutil
import threading
import time
from unittest.mock import Mock

import msgspec
import pytest

from rollex.admin.status import get_cluster_status
from rollex.cluster.clients import Clients
from rollex.consensus.state import State
from rollex.ledger.client.replica_protocol import DONE, REQUEST_HEADER, Method, NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.replica import persistence
from rollex.ledger.replica.snapshots import Snapshots
from rollex.protocol.commands import RevokeInvite, Tick
from rollex.protocol.errors import Reason, RefusedError, RollexError, UnavailableError
from rollex.protocol.queries import GetPosition, GetRun, LedgerPosition, ListInvites
from rollex.transport.client import RpcClient
from rollex.transport.security import Security
from rollex.transport.server import RpcServer
from tests.support.replicas import TIMEOUT_S
from tests.support.slow_link import SlowLink
from tests.support.stores import NODE_INDEXES, SECURITY
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until

FAILOVER_TIMEOUT_S = 6


async def test_client_and_leader_task_follow_the_new_leader(ledger):
    await ledger.write_invites(10)
    a, b, c = await ledger.list_nodes()
    await wait_until(lambda: ledger.leader_task_indexes == {a})
    await ledger.stop(a)
    await ledger.write_invites(10)
    await ledger.check_invites()
    await wait_until(lambda: ledger.leader_task_indexes in ({b}, {c}))


@pytest.mark.parametrize("is_empty", [False, True])
async def test_lost_disk_loses_nothing_while_the_other_copy_is_away(ledger, tmp_path, is_empty):
    await ledger.write_invites(50)
    a, b, c = await ledger.list_nodes()
    directory = ledger.options[b].directory
    await ledger.stop(b)
    shutil.copytree(directory, tmp_path / "old")
    ledger.start(b)
    await ledger.stop(c)
    await ledger.write_invites(100)
    await ledger.stop(a, b)
    shutil.rmtree(directory)
    if not is_empty:
        shutil.move(tmp_path / "old", directory)

    ledger.start(b, c)
    await ledger.wait_for_status(b, lambda s: f"from node {a};" in (s.waiting_reason or ""))
    with pytest.raises(UnavailableError, match="its disk may be old"):
        await ledger.client.query(ListInvites(), timeout_s=2)
    ledger.start(a)
    await ledger.list_nodes()
    await ledger.check_invites()


@pytest.mark.parametrize("is_empty", [False, True])
async def test_node_that_lost_only_its_store_directory_does_not_vote(ledger, tmp_path, is_empty):
    a, b, _ = await ledger.list_nodes()
    directory, marker = tmp_path / f"{b}.store", ledger.options[b].store_marker
    await ledger.stop(b)
    shutil.copytree(directory, tmp_path / "old", ignore=shutil.ignore_patterns("*.tmp"))
    old_marker = marker.path.read_bytes()
    ledger.start(b)
    await ledger.list_nodes()
    await wait_until(lambda: marker.path.read_bytes() != old_marker)
    await ledger.stop(a, b)
    shutil.rmtree(directory)
    if not is_empty:
        shutil.move(tmp_path / "old", directory)

    ledger.start(b)
    assert (await ledger.wait_for_status(b, bool)).role == "recovering"
    with pytest.raises(UnavailableError):
        await ledger.client.query(ListInvites(), timeout_s=2)
    ledger.start(a)
    await ledger.list_nodes()
    await wait_until(lambda: marker.read_condition().is_repaired)


async def test_a_running_node_exits_whenever_its_store_directory_is_lost(ledger, tmp_path):
    for number in range(2):
        await ledger.list_nodes()
        (tmp_path / "0.store").rename(tmp_path / f"discarded-{number}")
        for task in ledger.tasks.pop(0):
            with pytest.raises(RollexError, match="restart"):
                await asyncio.wait_for(task, TIMEOUT_S)
        ledger.start(0)


async def test_status_advises_a_restart_of_peers_that_have_an_old_address(ledger):
    await ledger.list_nodes()
    await ledger.stop(2)
    shutil.rmtree(ledger.options[2].directory)
    address = f"127.0.0.1:{ledger.ports.reserve_port()}"
    ledger.options[2] = dataclasses.replace(ledger.options[2], listen_address=address)
    await ledger.client.close()
    ledger.client = LedgerClient([*ledger.addresses[:2], address], SECURITY)
    ledger.start(2)
    status = await ledger.wait_for_status(2, lambda s: "0 and 1 can be reached" in s.waiting_reason)
    assert "restart" in status.waiting_reason
    assert "--trust-disk" not in status.waiting_reason


async def test_two_nodes_resume_with_markers_or_once_trusted(ledger):
    a, b, c = await ledger.list_nodes()
    await ledger.stop(c)
    await ledger.write_invites(100)
    await ledger.stop(a, b)
    ledger.start(b, c)
    await ledger.check_invites()

    await ledger.stop(b, c)
    shutil.rmtree(ledger.options[b].marker_directory)
    ledger.start(b, c)
    for index in (b, c):
        await ledger.wait_for_status(index, lambda status: status.role == "recovering")
    await ledger.client.trust_disks()
    await ledger.check_invites()


async def test_replacement_gets_a_snapshot_even_if_the_leaders_file_is_corrupt(ledger):
    await ledger.write_invites(200)
    for index in NODE_INDEXES:
        await ledger.wait_for_status(index, lambda status: status.snapshot_index > 0)
    # After a restart, no entries before the snapshot are in memory.
    await ledger.stop(*NODE_INDEXES)
    ledger.start(*NODE_INDEXES)
    a, b, c = await ledger.list_nodes()
    await ledger.stop(c)
    shutil.rmtree(ledger.options[c].directory)
    for index in (a, b):
        for path in ledger.options[index].directory.glob("snapshot-*.bin"):
            path.write_bytes(b"corrupt")

    ledger.start(c)
    await ledger.wait_for_status(c, lambda s: s.role == "follower" and s.snapshot_index > 0)
    await ledger.stop(a)
    await ledger.check_invites()


@pytest.mark.parametrize("operation", ["write", "sync"])
async def test_failing_disks_acknowledge_nothing_and_rejoin(ledger, operation):
    a, b, c = await ledger.list_nodes()
    ledger.disks[a].failing_operation = operation
    await ledger.write_invites(5)
    status = await ledger.wait_for_status(a, lambda status: status.role != "leader")
    assert "cannot write to its disk" in status.waiting_reason

    ledger.disks[b].failing_operation = operation
    with pytest.raises(UnavailableError):
        await ledger.client.submit(Tick(), timeout_s=1)
    ledger.disks[a].failing_operation = ledger.disks[b].failing_operation = None
    await ledger.stop(c)
    await ledger.write_invites(5)
    await ledger.check_invites()


async def test_long_poll_that_stays_unready_runs_at_its_deadline(ledger):
    assert await ledger.client.query(GetRun(), wait_s=1.2, timeout_s=TIMEOUT_S) is None


async def test_refusals_reach_the_client_and_malformed_requests_stay_out_of_the_log(ledger):
    with pytest.raises(RefusedError) as refusal:
        await ledger.client.submit(RevokeInvite(bytes(32)), timeout_s=TIMEOUT_S)
    assert refusal.value.reason is Reason.NOT_FOUND

    a, *_ = await ledger.list_nodes()
    with contextlib.closing(RpcClient(ledger.addresses[a], SECURITY)) as client:
        for method in (Method.SUBMIT, Method.QUERY, Method.PEER_MESSAGE):
            for body in (b"", REQUEST_HEADER.pack(0, True) + b"\xc1"):
                with pytest.raises(RefusedError) as refusal:
                    await client.call(method, body)
                assert refusal.value.reason is Reason.MALFORMED
    await ledger.write_invites(1)


@pytest.mark.parametrize("answered_attempt", [0, 2])
async def test_client_resends_and_accepts_the_reply_to_any_attempt(answered_attempt):
    requests = []

    def handle_submit(request):
        requests.append(request)
        if len(requests) == 3:
            requests[answered_attempt].reply(DONE, msgspec.msgpack.encode(False))

    position = msgspec.msgpack.encode(LedgerPosition(b"", 0))
    handlers = {
        Method.SUBMIT: handle_submit,
        Method.QUERY: lambda request: request.reply(DONE, position),
        Method.GET_NODE_STATUS: report_leadership,
    }
    with contextlib.closing(RpcServer(SECURITY, handlers)) as server:
        client = LedgerClient([await server.listen("127.0.0.1:0")], SECURITY)
        await client.submit(Tick(), timeout_s=TIMEOUT_S)
        await client.close()
    assert len({bytes(request.body) for request in requests}) == 1


async def test_client_does_not_resend_while_a_reply_arrives():
    def handle_query(request):
        byte_counts.append(link.byte_count)
        request.reply(DONE, msgspec.msgpack.encode(LedgerPosition(bytes(400_000), 0)))

    byte_counts = []
    handlers = {Method.QUERY: handle_query, Method.GET_NODE_STATUS: report_leadership}
    async with contextlib.aclosing(SlowLink(bytes_per_s=100_000)) as link:
        with contextlib.closing(RpcServer(SECURITY, handlers)) as server:
            address = await link.open_proxy(await server.listen("127.0.0.1:0"))
            client = LedgerClient([address], SECURITY)
            await client.query(GetPosition(), timeout_s=TIMEOUT_S)
            await client.close()
    # A copy may be sent before the first bytes of the reply arrive.
    assert max(byte_counts) < 100_000


def report_leadership(request):
    status = NodeStatus(0, "leader", 1, 0, None, *[0] * 9)
    request.reply(msgspec.msgpack.encode(status))


async def test_wrong_secret_is_refused_instead_of_retried(ledger):
    await ledger.list_nodes()
    client = LedgerClient(ledger.addresses, Security(SECURITY.cluster_id, b"wrong"))
    with pytest.raises(RefusedError) as refusal:
        await client.submit(Tick(), timeout_s=TIMEOUT_S)
    await client.close()
    assert refusal.value.reason is Reason.UNAUTHENTICATED


async def test_status_names_a_peer_that_refuses_the_node(ledger):
    await ledger.stop(1, 2)
    with contextlib.closing(RpcServer(Security(SECURITY.cluster_id, b"other"), {})) as peer:
        await peer.listen(ledger.addresses[1])
        client = LedgerClient(ledger.addresses[:1], SECURITY)
        reason = ""
        async with asyncio.timeout(TIMEOUT_S):
            while not reason.startswith("cannot join a peer"):
                await asyncio.sleep(0.02)
                (status,) = await client.get_node_statuses()
                reason = (status and status.waiting_reason) or ""
        await client.close()
    assert ledger.addresses[1] in reason


@pytest.mark.parametrize("refusing_indexes", [[2], [1, 2]])
async def test_cluster_status_lists_the_nodes_that_refuse_the_client(ledger, refusing_indexes):
    await ledger.stop(*refusing_indexes)
    async with contextlib.AsyncExitStack() as stack:
        for index in refusing_indexes:
            peer = RpcServer(Security(SECURITY.cluster_id, b"other"), {})
            stack.callback(peer.close)
            await peer.listen(ledger.addresses[index])
        client = LedgerClient(ledger.addresses, SECURITY)
        stack.push_async_callback(client.close)
        status = await get_cluster_status(Clients(client, None))
    assert status.nodes[0] is not None
    assert list(status.to_fields()["refusals"]) == refusing_indexes


async def test_status_names_a_store_that_has_stopped(ledger):
    _, follower, _ = await ledger.list_nodes()
    _, store_task = ledger.tasks[follower]
    store_task.cancel()
    status = await ledger.wait_for_status(follower, lambda s: s.waiting_reason is not None)
    assert status.waiting_reason.startswith("its blob store does not answer")


async def test_leader_whose_write_without_entries_hangs_is_replaced(ledger, monkeypatch):
    """A snapshot causes such a write."""
    leader_index, _, _ = await ledger.list_nodes()
    take_write, is_running = State.take_write, ledger.disks[leader_index].is_running

    def start_empty_write(state):
        is_idle = not state.is_writing and state.durable_index == state.log.last_index
        if state.node_index == leader_index and is_idle and is_running.is_set():
            is_running.clear()
            state.become_voter()
        return take_write(state)

    monkeypatch.setattr(State, "take_write", start_empty_write)
    try:
        await wait_until(lambda: not is_running.is_set())
        await wait_until(lambda: ledger.leader_task_indexes - {leader_index}, FAILOVER_TIMEOUT_S)
        await ledger.write_invites(1)
    finally:
        monkeypatch.undo()
        is_running.set()


@pytest.mark.parametrize("fault", ["hang", "error"])
async def test_leader_whose_disk_fails_at_a_snapshot_is_replaced(ledger, monkeypatch, fault):
    await ledger.list_nodes()
    take_write, snapshot_indexes, failed_indexes = State.take_write, {}, set()

    def fail_write_of_snapshot(state):
        if write := take_write(state):
            index, record = state.node_index, write.record
            has_new_snapshot = record.snapshot.index > snapshot_indexes.get(index, 0)
            snapshot_indexes[index] = record.snapshot.index
            is_leader = index in ledger.leader_task_indexes
            if has_new_snapshot and is_leader and not (record.entries or failed_indexes):
                failed_indexes.add(index)
                if fault == "hang":
                    ledger.disks[index].is_running.clear()
                else:
                    ledger.disks[index].failing_operation = "write"
        return write

    async def write_until_cancelled():
        while True:
            await ledger.write_invites(50)
            await asyncio.sleep(0.1)

    monkeypatch.setattr(State, "take_write", fail_write_of_snapshot)
    # A snapshot's write has no entries only by chance, so each batch of invites causes a snapshot.
    monkeypatch.setattr(Snapshots, "snapshot_bytes", 0)
    writer = asyncio.create_task(write_until_cancelled())
    try:
        await wait_until(lambda: failed_indexes, TIMEOUT_S)
        await wait_until(lambda: ledger.leader_task_indexes - failed_indexes, FAILOVER_TIMEOUT_S)
        await ledger.write_invites(1)
        await cancel_task(writer)
        await ledger.check_invites()
    finally:
        for disk in ledger.disks:
            disk.is_running.set()
        await cancel_task(writer)


async def test_node_reports_a_disk_that_has_hung_for_8_seconds(ledger, monkeypatch):
    _, index, _ = await ledger.list_nodes()
    disk, clock, has_hung = ledger.disks[index], Mock(), threading.Event()
    sync_file = disk.sync_file

    def hang_first_sync(descriptor):
        if not has_hung.is_set():
            disk.is_running.clear()
            has_hung.set()
        sync_file(descriptor)

    clock.perf_counter.return_value = time.perf_counter()
    monkeypatch.setattr(persistence, "time", clock)
    monkeypatch.setattr(disk, "sync_file", hang_first_sync)
    try:
        await ledger.write_invites(5)
        await wait_until(has_hung.is_set)
        clock.perf_counter.return_value += 8
        await ledger.wait_for_status(
            index, lambda s: "write to its disk" in (s.waiting_reason or "")
        )
    finally:
        ledger.disks[index].is_running.set()
    await ledger.wait_for_status(index, lambda s: "its disk" not in (s.waiting_reason or ""))
