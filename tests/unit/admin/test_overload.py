"""A leader with a long backlog has a quorum, and the operator's commands wait for it."""

import asyncio
import contextlib
import itertools
import time

import msgspec
import pytest

from rollex.admin import status as status_module
from rollex.cluster import roles
from rollex.ledger.client import overload, replica_protocol
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replica_protocol import Method
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import FenceCommands
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import decode_query
from rollex.transport.server import RpcServer
from tests.support.exchange import Harness
from tests.support.stores import SECURITY
from tests.unit.admin.test_stalls import create_node_status

TIMEOUT_S = 2.0
LATENCY_S = 3.5


@contextlib.asynccontextmanager
async def open_slow_leader(has_progress, backlog_count):
    """Its replies take `LATENCY_S`. Like a replica, it refuses a command after its deadline."""
    exchange, indexes = Harness().exchange, itertools.count(step=int(has_progress))
    loop, header_size = asyncio.get_running_loop(), replica_protocol.REQUEST_HEADER.size

    def answer_status(request):
        index = next(indexes)
        positions = {"applied_index": index, "last_index": index + backlog_count}
        status = msgspec.structs.replace(
            create_node_status(), role="leader", uptime_s=time.monotonic(), **positions
        )
        request.reply(msgspec.msgpack.encode(status))

    def answer_late(request, result):
        loop.call_later(
            LATENCY_S, request.reply, replica_protocol.DONE + msgspec.msgpack.encode(result)
        )

    def answer_query(request):
        answer_late(request, exchange.query(decode_query(bytes(request.body[header_size:]))))

    def answer_command(request):
        _, deadline_s = replica_protocol.REQUEST_DEADLINE.unpack_from(request.body, header_size)
        if time.monotonic() > deadline_s:
            request.reply(replica_protocol.NOT_LEADER)
        else:
            answer_late(request, None)

    handlers = {
        Method.GET_NODE_STATUS: answer_status,
        Method.QUERY: answer_query,
        Method.SUBMIT: answer_command,
    }
    with contextlib.closing(RpcServer(SECURITY, handlers)) as server:
        client = LedgerClient([await server.listen("127.0.0.1:0")], SECURITY)
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(client.close)
            yield client


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr(overload, "PROBE_INTERVAL_S", 0.05)
    monkeypatch.setattr(status_module, "QUORUM_TIMEOUT_S", TIMEOUT_S)


async def test_overload_is_named_and_fails_no_command_or_health_check():
    async with open_slow_leader(has_progress=True, backlog_count=1000) as ledger:
        await roles.check_quorum(CellClients(ledger, None))
        ledger.waits_during_overload = True
        cell, _ = await asyncio.gather(
            status_module.get_cell_status(ledger),
            ledger.submit(FenceCommands(), timeout_s=TIMEOUT_S),
        )
    status = status_module.ClusterStatus([cell])
    assert status.has_quorum
    assert "overloaded" in status.overload_problem


@pytest.mark.parametrize(("has_progress", "backlog_count"), [(False, 1000), (True, 0)])
async def test_leader_without_progress_or_backlog_gets_no_more_time(has_progress, backlog_count):
    async with open_slow_leader(has_progress, backlog_count) as ledger:
        ledger.waits_during_overload = True
        results = await asyncio.gather(
            roles.check_quorum(CellClients(ledger, None)),
            ledger.submit(FenceCommands(), timeout_s=TIMEOUT_S),
            return_exceptions=True,
        )
    assert list(map(type, results)) == [UnavailableError] * 2
